import io.tallyhall.api.*; import io.tallyhall.api.Request.Decide;
import io.tallyhall.node.*; import io.tallyhall.node.rehearsal.*; import io.tallyhall.cluster.admin.*;
import java.util.*; import java.lang.management.*;
import io.tallyhall.platform.Zones; import io.tallyhall.platform.inmemory.HeapDisk; 
/** The CPU of three whole nodes on one thread, for each call of a split workspace. 
 * Run with a build's lib/node.options and lib/*. Arguments: scarce or ample, ranges, seconds. */
public class ClaimCost {
  static final List<String> NAMES=List.of("a","b","c"); static SteppedCluster c; static SplittableRandom r=new SplittableRandom(1);
  static TreeMap<Position,String> leaders=new TreeMap<>(); static int step; static long calls, waited; static Map<Status,Integer> seen=new EnumMap<>(Status.class);
  static List<List<Runnable>> wheel=new ArrayList<>();
  static void later(int steps,Runnable x){wheel.get((step+steps)%wheel.size()).add(x);}
  static void send(Request q,Position p,java.util.function.Consumer<Answer> then){
    var e=leaders.floorEntry(p); int at=step;
    c.node(e==null?"a":e.getValue()).attempt(q,p,c.clock().nanos()+500_000_000L,a->{
      if(a instanceof Answer.Retry t){ seen.merge(a.status(),1,Integer::sum);
        if(t.route()!=null&&t.route().leader()!=null){leaders.put(t.route().bounds().first(),t.route().leader());}
        later(1,()->send(q,p,then));}
      else{calls++;waited+=step-at;seen.merge(a.status(),1,Integer::sum);then.accept(a);}});
  }
  static void step(){var l=wheel.set(step%wheel.size(),new ArrayList<>());l.forEach(Runnable::run);c.step(2);step++;}
  public static void main(String[] args)throws Exception{
    for(int i=0;i<8192;i++)wheel.add(new ArrayList<>());
    c=new SteppedCluster(NAMES,Tuning.DEFAULTS,Zones.UTC_ONLY);
    for(String n:NAMES)c.start(n,new HeapDisk(),r);
    while(!c.isReady())step();
    Position home=Position.home("q"); boolean scarce=args[0].equals("scarce");
    send(new Request.PutLimit("q","month",LimitSpec.of("tokens",PeriodKind.MONTH),scarce?4_000_000_000L:1L<<50,null,1),home,a->{});
    send(new Request.PutLimit("q","day",LimitSpec.of("tokens",PeriodKind.DAY),1L<<50,null,2),home,a->{});
    send(new Request.PutLimit("q","calls",LimitSpec.of("requests",PeriodKind.DAY),1L<<50,null,3),home,a->{});
    for(int i=0;i<500;i++)step();
    c.node("a").admin(new AdminRequest.Split("q",Integer.parseInt(args[1]),null,0),x->{});
    for(int i=0;i<1500;i++)step();
    var cpu=(com.sun.management.ThreadMXBean)ManagementFactory.getThreadMXBean(); long keys=0; double best=1e9;
    for(int s=0;s<Integer.parseInt(args[2]);s++){
      long t=cpu.getCurrentThreadCpuTime(),b=cpu.getCurrentThreadAllocatedBytes(); calls=waited=0; seen.clear();
      for(int k=0;k<500;k++){
        for(int i=0;i<160;i++){
          String key="0123456789abcdef-0123456789-"+keys++; long n=r.nextLong(200,3000); int kind=r.nextInt(100); Position p=Position.of("q",key);
          if(kind<4)send(new Request.ReadUsage("q",null),home,a->{});
          else if(kind<20)send(Decide.charge("q",key,Amounts.of(Map.of("tokens",n,"requests",1L))),p,a->{});
          else send(Decide.reserve("q",key,Amounts.of(Map.of("tokens",n+r.nextLong(16000,48000),"requests",1L)),4000),p,a->{
            if(a.status()==Status.ALLOWED&&r.nextInt(100)<95)later(r.nextInt(500,2100),()->send(Decide.commit("q",key,Amounts.of(Map.of("tokens",n,"requests",1L))),p,x->{}));});
        }
        step();
      }
      double us=(cpu.getCurrentThreadCpuTime()-t)/1e3/calls; if(s>=5)best=Math.min(best,us);
      if(s%2==1)System.out.printf("%d: %.2f us, %d bytes, %.2f steps a call %s%n",s,us,(cpu.getCurrentThreadAllocatedBytes()-b)/calls,1.0*waited/calls,seen);
    }
    System.out.printf("best %.2f%n",best);
  }
}
