"""Reads a trial's time stamps: timeline.py DIR [ROWS]."""
import bisect, collections, glob, re, struct, sys
MHZ = float(re.search(r'bogomips\s*: ([\d.]+)', open('/proc/cpuinfo').read())[1]) / 2
ROWS = int(sys.argv[2]) if len(sys.argv) > 2 else 50
names = {}
def name(b):
    if b not in names: names[b] = b.rstrip(b'\0').decode()
    return names[b]
logs = []
for f in sorted(glob.glob(sys.argv[1] + '/*')):
    log = [(t / MHZ, d / MHZ, name(n), k) for t, d, n, k in struct.iter_unpack('QQ8sQ', open(f, 'rb').read()) if t]
    log.sort(key=lambda e: e[0]); logs.append(log)
end = max(e[0] for l in logs for e in l if e[2] == 'o.admit') - 1e5
start = max([end - float(sys.argv[3] if len(sys.argv) > 3 else 2) * 1e6] + [l[0][0] for l in logs if len(l) == 1 << 21])
logs = [[e for e in l if start < e[0] < end] for l in logs]
spans, writes, idle = collections.defaultdict(list), collections.defaultdict(dict), [0, 0]
def near(l, i, step, *want):
    while 0 <= i < len(l) and l[i][2] not in want: i += step
    return l[i] if 0 <= i < len(l) else (0, 0)
for l in logs:
    for i, (t, d, n, k) in enumerate(l):
        if n == 'IDLE': idle[0] += k; idle[1] += d; continue
        if n != 'SLEEP': spans[n].append(d)
        if k <= 1 << 63: continue
        w = writes[k]
        if n in w: continue
        w[n] = t
        if n == 'o.admit':
            e = near(l, i, -1, 'g.poll'); w['seen'] = e[0] - e[1]; w['O'] = l
            e = near(l, i, 1, 'send'); w['sending'] = e[0] - e[1]
        elif n == 'm.parse': e = near(l, i, -1, 'recv'); w['m.recv'] = e[0] - e[1]; w['M'] = l; w['m.flash'] = near(l, i, 1, 'f.start')[0]
        elif n == 'm.ack': e = near(l, i, 1, 'send', 'send.ack'); w['acking'] = e[0] - e[1]
        elif n == 'o.ack': e = near(l, i, -1, 'recv'); w['o.recv'] = e[0] - e[1]
        elif n == 'o.index': w['answered'] = near(l, i, 1, 'g.answer')[0]
ST = ['seen', 'sending', 'm.recv', 'm.flash', 'm.ack', 'acking', 'o.recv', 'answered']
count = len(spans['o.admit'])
ws = sorted((w for w in writes.values() if all(w.get(s) for s in ST)), key=lambda w: w['answered'] - w['seen'])
q = lambda v, p: sorted(v)[int(len(v) * p)]
tot = [w['answered'] - w['seen'] for w in ws]
print(f'n={count} p50={q(tot,.5):.0f} p90={q(tot,.9):.0f} p99={q(tot,.99):.0f} idle turn={idle[1]/idle[0]:.2f} work/write={sum(map(sum,spans.values()))/count:.1f}')
slow = ws[int(len(ws) * .98):int(len(ws) * .995)]
print('stage p10/p50/slow:', *(f'{b} {q([w[b]-w[a] for w in ws],.1):.1f}/{q([w[b]-w[a] for w in ws],.5):.1f}/{sum(w[b]-w[a] for w in slow)/len(slow):.0f}' for a, b in zip(ST, ST[1:])))
print('step count*p50/p99=us a write:', *(f'{n} {len(v)/count:.2f}*{q(v,.5):.1f}/{q(v,.99):.0f}={sum(min(x,300) for x in v)/count:.1f};' for n, v in sorted(spans.items(), key=lambda it: -sum(min(x,300) for x in it[1]))[:ROWS]))
met = collections.Counter()
for w in slow:
    for l, a, b in (w['O'], 'seen', 'sending'), (w['M'], 'sending', 'acking'), (w['O'], 'acking', 'answered'):
        for t, d, n, k in l[bisect.bisect(l, (w[a],)):bisect.bisect(l, (w[b],))]:
            if n != 'IDLE': met[n + '!' * (d > 25)] += min(d, t - w[a]) / len(slow)
print('slow met:', *(f'{n} {d:.0f}' for n, d in met.most_common(ROWS // 2)))
