#!/bin/bash
n=$(( $(cat ../count 2>/dev/null || echo 0) + 1 )); echo $n > ../count
L=${L:-../candidate/target/release/tandem-lab}
show() { grep -E '^(small write p(50|99) |typical p99|large (read|write) p99|host cores mean|generator lateness p99|write mega|processor time|errors +.*[1-9]|[Ee]rror:)' | sed 's/ (µs)//; s/small write/sw/; s/generator //; s/host //; s/large /l-/; s/  */ /g' | tr '\n' ';'; echo " t=$SECONDS"; }
b() { echo "#$1"; s=$2; shift 2; timeout 50 $L bench --no-drain --subjects "$s" $X "$@" 2>&1 | tee ../last | show; }
S='all=--env BACKLOG=0,new=--env A=1'
[ $n -gt 3 ] && S='new=--env A=1,all=--env BACKLOG=0'
echo "$S"
case $n in
1|3|5) b mixed "$S" --workload mixed --duration 2s;;
2|4) b peak "$S" --duration 2500ms; b one 'new=--env A=1,h0=--env HELP=0' one-disk --hosts 2 --duration 700ms --dirty 300M;;
6) b quiet "$S" --rate 167 --duration 3s;;
esac
