import glob,sys
for f in sorted(glob.glob(sys.argv[1]+'.*')):
    L=open(f).read().split('\n'); print(' ',sys.argv[1][-1],L[0].split()[0],*[l.split()[0]+l.split()[2] for l in L[1:] if l[:1]=='?'],end=';')
print()
