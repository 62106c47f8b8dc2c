# x.py 'wl,wl' 'name:ENV=1:--flag~v,...' [turns|whole] [duration]
import sys,subprocess,json,os,glob
here=os.path.dirname(os.path.abspath(__file__))
lab=os.environ.get('LAB',here+'/target/release/tandem-lab')
wls,vs,mode,dur=(sys.argv[1:]+['turns','3s'])[:4]
subs=[];marked=[]
for v in vs.split(','):
    n,*o=v.split(':'); a=[]
    for k in o:
        if k=='M': a+=['--env',f'X_MARKS=/dev/shm/xm{n}']; marked.append(n)
        elif k.startswith('--') or k.startswith('/') or k.startswith('.'): a+=k.split('~')
        else: a+=['--env',k]
    subs.append(n+'='+' '.join(a or ['--env','X_NONE=1']))
def find(o,k):
    if isinstance(o,dict):
        if k in o: return o[k]
        for v in o.values():
            r=find(v,k)
            if r is not None: return r
for w in wls.split(','):
    for f in glob.glob('/dev/shm/xm*'): os.remove(f)
    cmd=[lab,'bench','--workload',w,'--subjects',','.join(subs),'--no-drain','--duration',dur,'--save','/dev/shm/xr.json']+(['--turns'] if mode=='turns' else [])+(['--trace',dur] if mode=='trace' else [])
    r=subprocess.run(cmd,capture_output=True,text=True)
    open('/dev/shm/xr.txt','w').write(r.stdout+r.stderr)
    if r.returncode: print(w,'FAILED',r.stderr[-400:]); continue
    rows={}
    for l in r.stdout.split('\n'):
        for k,s in [('small write p50','p50'),('small write p99 ','p99'),('typical p99','typ'),('small write p99.9','p999'),('small read p50','r50'),('small read p99','r99'),('large write p99','lw'),('large read p99','lr'),('generator lateness','late')]:
            if l.startswith(k): rows[s]='/'.join(x.split('.')[0] for x in l.split(')',1)[1].split())
    print(w[:3],' '.join(f'{k} {v}' for k,v in rows.items()),flush=True)
    for n in marked: subprocess.run(['python3',here+'/show.py',f'/dev/shm/xm{n}'])
    if mode=='trace':
        import re
        for blk in (r.stdout+r.stderr).split('Small writes (up to 16K) on ')[1:4]:
            blk=blk.split('SLOWEST (us)')[0]; L=blk.split('\n')
            out=[]
            for l in L[2:]:
                m=re.match(r'(.*?)\s+([\d.]+)\s+([\d.]+)$',l)
                if m and float(m[3])>=4: out.append(f"{''.join(x[:4] for x in m[1].replace('the ','').split()[:3])} {float(m[2]):.0f}/{float(m[3]):.0f}")
            print(' ',L[0][:2],L[1].split(', p99.9')[0].replace(', ',' '),' '.join(out))
