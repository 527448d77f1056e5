import glob,collections,sys
T=int(sys.argv[1])*1000
ev=[]
for f in glob.glob('/dev/shm/tidewater-trace/*'):
    for l in open(f):
        w=l.split()
        if len(w)==5 and l[-1]=='\n': ev.append((int(w[0]),w[1],int(w[2]),int(w[3]),int(w[4]),f))
ev.sort(); ps=[e[0] for e in ev if e[1]=='bundle_out']; lo=ps[0]+4e6; hi=ps[-1]-2e6
q=lambda v:' '.join(f'{sorted(v)[int(len(v)*p)]/1000:6.1f}' for p in(.1,.5,.9))+f' n={len(v)}' if v else ''
B=collections.defaultdict(lambda:collections.defaultdict(dict)); D=collections.defaultdict(list); cnt=collections.defaultdict(collections.Counter)
for t,k,a,b,c,f in ev:
    if not lo<t<hi: continue
    B[a,b][k].setdefault(f,t)
    if k in('bundle_in','bundle_out','bundle_ok','propose','propose_cut','batch','cert'): D[k].append(t%T)
    if k in('bundle_out','bundle_ok','propose','propose_cut','voted'): cnt[k][c]+=1
for kind in('propose_cut','propose'):
    print(kind)
    for k,n in[('verify',2),('kept',3),('checked',3),('notarized',3),('decided',3),('executed',3),('committed',3),('sealed',2),('published',2),('heard',14),('heard',27),('voted',14),('voted',27),('cert',1)]:
        v=[sorted(b[k].values())[n-1]-min(b[kind].values()) for b in B.values() if b.get(kind) and len(b.get(k,()))>=n]
        if v: print(f'  {k:10}{n:3}',q(v))
for k,v in D.items(): print(f'phase {k:12}',q(v))
for k,v in cnt.items(): print(k,sorted(v.items()))
