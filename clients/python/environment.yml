# The environment of ./check.
channels: [conda-forge, nodefaults]
dependencies:
  - python=3.12
  - grpcio=1.78.1
  - grpcio-tools=1.78.1
  - hatchling=1.32.4
  - mypy=1.20.0
  - numpy=2.5.4
  - pandas=3.0.6
  - pandas-stubs=3.0.0.260204
  - pip
  - protobuf=6.33.5
  - pytest=9.1.1
  - pytest-xdist=3.8.0
  - pyyaml=6.0.3
  - ruff=0.16.9
  - scikit-learn=1.9.1
  - types-protobuf=7.34.1.20260518
  - types-pyyaml=6.0.12.20260815
