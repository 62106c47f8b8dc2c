import glob,sys,collections
best=max((open(f).read().split('\n') for f in glob.glob(sys.argv[1]+'.*')),key=lambda l:int(l[0].split()[0]))
r,t,w=map(int,best[0].split()); d=collections.defaultdict(lambda:[0,0])
for l in best[1:]:
    if l: n,a,c=l.split(); d[n][0]+=int(a); d[n][1]+=int(c)
hz=2596
print(f"reqs {r} each {t/hz/r:.1f} busy {(t-d['idle'][0])/hz/r:.2f}:",' '.join(f"{n} {a/hz/r:.2f}({a/hz/c:.1f})" for n,(a,c) in sorted(d.items(),key=lambda x:-x[1][0]) if c and a/hz/r>=.12))
print(' '.join(f"{n} {c/r:.3f}" for n,(a,c) in d.items() if n[0]=='?'))
