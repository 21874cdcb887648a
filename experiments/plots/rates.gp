# Plots latency against rate, from one `ecstream bench` run per row of a file like rates.csv.
# Usage: gnuplot -c rates.gp RATES.csv OUTPUT.png
set terminal pngcairo size 960,400 font "sans,11"
set output ARG2
set datafile separator comma
set xlabel "million events per second"
set ylabel "milliseconds"
set xrange [0:*]
set yrange [0:250]
set grid ytics
set key top left opaque
plot 200 dashtype 2 linecolor "black" title "limit", \
  ARG1 skip 1 using 1:3 with linespoints pointtype 7 linecolor "#d95f02" title "p99.9 latency", \
  "" skip 1 using 1:2 with linespoints pointtype 7 linecolor "#1b6ca8" title "median latency"
