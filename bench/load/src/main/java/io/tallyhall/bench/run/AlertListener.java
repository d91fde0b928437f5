package io.tallyhall.bench.run;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.tallyhall.api.Alert;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.AlertAudit;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.bench.caller.HttpJson;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.load.UnmeasuredCall;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.RunPlan;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Is the webhook of a cluster that the run has started, and holds its alerts against the usage. */
final class AlertListener {
  private static final long PROMISED_NANOS = 30_000_000_000L;
  private static final int LARGEST_BODY = 16_384;

  private record Row(String workspace, LimitUsage usage, List<Integer> alertAt) {}

  private final Queue<Map.Entry<String, String>> problems = new ConcurrentLinkedQueue<>();
  private final AlertAudit audit =
      new AlertAudit((workspace, problem) -> problems.add(Map.entry(workspace, problem)));
  private @Nullable EventLoopGroup thread;

  void start(RunPlan plan, TargetCluster cluster) throws IOException, InterruptedException {
    if (plan.groups.stream().noneMatch(AlertListener::hasAlerts)) {
      return;
    }
    thread =
        new MultiThreadIoEventLoopGroup(
            1, Thread.ofPlatform().name("alerts").daemon().factory(), NioIoHandler.newFactory());
    Channel server =
        new ServerBootstrap()
            .group(thread)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(LARGEST_BODY),
                            new Receiver());
                  }
                })
            .bind("127.0.0.1", 0)
            .sync()
            .channel();
    if (!cluster.sendAlertsTo(
        "http://127.0.0.1:" + ((InetSocketAddress) server.localAddress()).getPort())) {
      stop();
    }
  }

  /** Once nothing more will be billed. Waits for the alerts that the current periods call for. */
  void finish(Generator generator, PrintStream out) throws InterruptedException {
    if (thread == null) {
      return;
    }
    Queue<Row> rows = new ConcurrentLinkedQueue<>();
    generator.runForTenants(
        (_, group, tenant) ->
            hasAlerts(group) ? Stream.of(read(group, tenant.workspace(), rows)) : Stream.of());
    for (long began = System.nanoTime();
        !rows.isEmpty() && System.nanoTime() - began < PROMISED_NANOS;
        Thread.sleep(100)) {
      synchronized (audit) {
        rows.removeIf(row -> audit.isComplete(row.workspace, row.usage, row.alertAt));
      }
    }
    rows.forEach(
        row -> problems.add(Map.entry(row.workspace, "an alert is missing for " + row.usage)));
    stop();
    out.println("alerts received: " + audit.count());
  }

  void judge(Findings findings) {
    problems.forEach(each -> findings.report(Promise.ALERTS, each.getKey(), each.getValue()));
  }

  private void stop() {
    requireNonNull(thread).shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    thread = null;
  }

  private static boolean hasAlerts(GroupPlan group) {
    return group.specs.stream().anyMatch(spec -> spec.extras().hasAlerts());
  }

  private static UnmeasuredCall read(GroupPlan group, String workspace, Queue<Row> rows) {
    return UnmeasuredCall.expecting(
        Status.OK,
        new Request.ReadUsage(workspace, null),
        (answer, _, _) -> {
          for (LimitUsage row : ((Answer.Usage) answer).limits()) {
            group.specs.stream()
                .filter(spec -> spec.meter().equals(row.name()) && spec.extras().hasAlerts())
                .forEach(spec -> rows.add(new Row(workspace, row, spec.extras().alertAt())));
          }
        });
  }

  private final class Receiver extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final HttpJson json = new HttpJson();

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest post)
        throws IOException {
      Alert alert =
          json.alert(post.headers().get("webhook-id"), ByteBufUtil.getBytes(post.content()));
      synchronized (audit) {
        audit.add(alert);
      }
      var _ =
          context.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT));
    }
  }
}
