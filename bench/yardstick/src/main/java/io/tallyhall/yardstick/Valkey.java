package io.tallyhall.yardstick;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;

/**
 * A primary and two replicas with {@code appendfsync always}; one function call decides a batch.
 */
final class Valkey extends Peer {
  private static final int TIMEOUT_MS = 60_000;

  Valkey(int port) throws IOException {
    super(port);
  }

  @Override
  void start(List<String> settings) throws Exception {
    Path configuration =
        Files.writeString(
            data.resolve("valkey.conf"), resource("valkey.conf") + String.join("\n", settings));
    for (int node = 0; node < NODES; node++) {
      Path folder = Files.createDirectory(data.resolve("node" + node));
      List<String> command =
          new ArrayList<>(
              List.of(
                  "env",
                  "LD_PRELOAD=" + System.getProperty("yardstick.nodelay"),
                  program("valkey-server"),
                  configuration.toString(),
                  "--port",
                  "" + (port + node),
                  "--dir",
                  folder.toString()));
      if (node > 0) {
        command.addAll(List.of("--replicaof", "127.0.0.1", "" + port));
      }
      startServer(command, "Ready to accept");
    }
    try (Jedis primary = open(0)) {
      primary.functionLoad(resource("charge.lua"));
      primary.eval(
          "for i = 0, ARGV[1] - 1 do"
              + " server.call('HSET', 'used', i, 0) server.call('HSET', 'cap', i, ARGV[2]) end",
          0,
          "" + TrafficKind.FLEET.limits,
          "1000000000000000");
      await(
          "both replicas",
          () -> {
            primary.hset("used", "0", "0");
            return primary.waitAOF(1, 2, 2_000).getValue() == 2;
          });
    }
  }

  @Override
  Connection connect(int node) {
    return new JedisConnection(open(node));
  }

  @Override
  boolean needsRouting() {
    return false;
  }

  @Override
  void stop(Process server) {
    server.destroyForcibly();
  }

  private Jedis open(int node) {
    return new Jedis("127.0.0.1", port + node, TIMEOUT_MS);
  }

  private final class JedisConnection extends Connection {
    private final Jedis jedis;

    JedisConnection(Jedis jedis) {
      this.jedis = jedis;
    }

    @Override
    boolean decide(List<TrafficKind.Charge> batch, boolean durably) {
      List<byte[]> keys = new ArrayList<>();
      List<byte[]> arguments = new ArrayList<>();
      for (TrafficKind.Charge charge : batch) {
        keys.add(
            ByteBuffer.allocate(16)
                .putLong(charge.key().getMostSignificantBits())
                .putLong(charge.key().getLeastSignificantBits())
                .array());
        arguments.add(bytes("" + charge.limit()));
      }
      batch.forEach(charge -> arguments.add(bytes("" + charge.amount())));
      byte[] function = bytes("charge_batch");
      Object decisions =
          durably
              ? durably(pipeline -> pipeline.fcall(function, keys, arguments))
              : jedis.fcall(function, keys, arguments);
      return ((List<?>) decisions).stream().filter(it -> (Long) it > 0).count() == batch.size();
    }

    /** WAITAOF covers the log up to this connection's last write. */
    @Override
    void awaitDurable() {
      durably(pipeline -> pipeline.incr("barrier"));
    }

    private <T> T durably(Function<Pipeline, Response<T>> write) {
      Response<T> response;
      try (Pipeline pipeline = jedis.pipelined()) {
        response = write.apply(pipeline);
        // A replica answers WAITAOF's probe before it syncs, so WAITAOF alone waits for the next
        // probe, up to a second away. After WAIT, its own probe is that next one.
        pipeline.waitReplicas(1, 0);
      }
      // Pipelined behind WAIT, this is sometimes left unread in the server's buffer.
      Map.Entry<Long, Long> synced = jedis.waitAOF(1, 1, 0);
      if (synced.getKey() != 1 || synced.getValue() < 1) {
        throw new IllegalStateException("a write was not synced on a majority");
      }
      return response.get();
    }

    @Override
    public long[] used(int limits) {
      String[] fields = IntStream.range(0, limits).mapToObj(i -> "" + i).toArray(String[]::new);
      return jedis.hmget("used", fields).stream().mapToLong(Long::parseLong).toArray();
    }

    @Override
    public boolean hasKeys(long count) {
      return jedis.keys("day:*").stream().mapToLong(jedis::hlen).sum() == count;
    }

    @Override
    public void close() {
      jedis.close();
    }

    private static byte[] bytes(String text) {
      return text.getBytes(StandardCharsets.US_ASCII);
    }
  }
}
