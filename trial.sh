#!/bin/bash
n=$(( $(cat ../count 2>/dev/null || echo 0) + 1 )); echo $n > ../count
L=${L:-../candidate/target/release/tandem-lab}
show() { grep -E '^(small write p(50|99) |typical p99|large (read|write) p99|host cores mean|generator lateness p99|write mega|processor time|errors +.*[1-9]|[Ee]rror:)' | sed 's/ (µs)//; s/small write/sw/; s/generator //; s/host //; s/large /l-/; s/  */ /g' | tr '\n' ';'; echo " t=$SECONDS"; }
b() { echo "#$1"; s=$2; shift 2; timeout 50 $L bench --no-drain --subjects "$s" $X "$@" 2>&1 | tee ../last | show; }
two() { b two 'old=--env SHARD=100000000 --env BESIDE=0 --env HELP=0,new=--env A=1,sleep=--env LINKSLEEP=1,b5=--env BESIDE=20000 --env HELP=5000' --workload mixed --cores 2 --turns --duration 2s; }
peak() { b peak 'all=--env BACKLOG=0,new=--env A=1,late=--env LATEWAKE=1 --env BULKLINGER=200' --duration 2500ms; }
mixed() { b mixed 'all=--env BACKLOG=0,new=--env A=1,sh=--env SHARD=300' --workload mixed --duration 2500ms; }
db() { b db 'all=--env BACKLOG=0,new=--env A=1' --workload database --duration 2500ms; }
one() { b one 'new=--env A=1,h0=--env HELP=0,sh=--env SHARD=0 --env HELP=0' one-disk --hosts 2 --duration 700ms --dirty 300M; }
nbd() { timeout 50 $L bench --no-drain --subjects tandem $X --workload mixed --front-end nbd --duration 2500ms --trace 2s > ../last 2>&1; grep -m1 -A18 '^Small writes' ../last | sed 's/  */ /g'; show < ../last; }
case $n in
1) two; peak;;
2) one; nbd;;
3) two; mixed;;
4) db; peak;;
5) two; mixed;;
6) one; b nbd9 tandem --workload mixed --front-end nbd --duration 2500ms --threads 12; nbd;;
esac
