# Plots the file that `ecstream bench --timeline FILE` writes.
# Usage: gnuplot -c timeline.gp TIMELINE.csv OUTPUT.png FAULT_SECONDS REJOIN_SECONDS
set terminal pngcairo size 960,400 font "sans,11"
set output ARG2
set datafile separator comma
set xlabel "seconds"
set ylabel "milliseconds, per 100 ms interval"
set xrange [0:*]
set yrange [0:250]
set grid ytics
set key top left opaque
set arrow from ARG3 + 0, graph 0 to ARG3 + 0, graph 1 nohead dashtype 2
set label " processors fail" at ARG3 + 0, 215
set arrow from ARG4 + 0, graph 0 to ARG4 + 0, graph 1 nohead dashtype 2
set label " they rejoin" at ARG4 + 0, 215
plot ARG1 skip 1 using 1:4 with lines linecolor "#d95f02" title "maximum latency", \
  "" skip 1 using 1:3 with lines linecolor "#1b6ca8" title "median latency"
