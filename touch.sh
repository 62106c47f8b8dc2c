# Touches nearly all memory once, so that the hypervisor takes no faults later.
g=$(( $(awk '/MemAvailable/{print $2}' /proc/meminfo) * 88 / 100 / 32 / 1024 ))
for i in $(seq 32); do python3 -c "import time;b=b'x'*($g<<20);time.sleep(12)" & done; wait
