#!/bin/bash
n=$(( $(cat ../count 2>/dev/null || echo 0) + 1 )); echo $n > ../count
L=${L:-../candidate/target/release/tandem-lab}
show() { grep -E '^(small write p(50|99) |typical p99|large (read|write) p99|host cores mean|generator lateness p99|write mega|processor time|errors +.*[1-9]|[Ee]rror:)' | sed 's/ (µs)//; s/small write/sw/; s/generator //; s/host //; s/large /l-/; s/  */ /g' | tr '\n' ';'; echo " t=$SECONDS"; }
b() { echo "#$1"; s=$2; shift 2; timeout 50 $L bench --no-drain --subjects "$s" $X "$@" 2>&1 | tee ../last | show; }
O='old=--env SHARD=100000000 --env BESIDE=0 --env HELP=0'; N='new=--env A=1'
S="$O,$N"; [ $((n % 2)) = 0 ] && S="$N,$O"
echo "$S"
b two "$S" --workload mixed --cores 2 --duration 2500ms
