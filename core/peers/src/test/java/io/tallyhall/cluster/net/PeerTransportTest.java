package io.tallyhall.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Network;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.inmemory.ManualClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerTransportTest {
  private static final long CLUSTER = 7;

  private final ManualClock clock = new ManualClock();
  private final List<byte[]> frames = new ArrayList<>();
  private final List<Network.Lane> lanes = new ArrayList<>();
  private final List<Integer> received = new ArrayList<>();
  private AddressBook lastBook;
  private final PeerTransport sender = links(1, CLUSTER);

  @Test
  void aTurnsMessagesShareOneFramePerLane() {
    sender.send(2, Peers.Topic.RAFT, new byte[] {1});
    sender.send(2, Peers.Topic.SNAPSHOT, new byte[] {3});
    sender.send(2, Peers.Topic.RAFT, new byte[] {2});
    sender.flush();
    frames.forEach(links(2, CLUSTER)::receive);

    assertThat(lanes).containsExactly(Network.Lane.URGENT, Network.Lane.BULK);
    assertThat(received).containsExactly(1, 2);
  }

  @Test
  void aBigTurnIsCutIntoFramesInOrderAndLeavesNothingForTheNext() {
    byte[] reused = new byte[101 << 10];
    for (byte number = 1; number <= 5; number++) {
      reused[0] = number;
      sender.send(2, Peers.Topic.RAFT, reused, 100 << 10);
    }
    sender.flush();
    sender.send(2, Peers.Topic.RAFT, new byte[] {6});
    sender.flush();

    frames.forEach(links(2, CLUSTER)::receive);

    assertThat(frames).extracting(frame -> frame.length >> 10).containsExactly(200, 200, 100, 0);
    assertThat(received).containsExactly(1, 2, 3, 4, 5, 6);
  }

  @Test
  void neitherANewIdentityAtTheAddressNorAnotherClusterGetsAnything() {
    byte[] frame = frame();
    links(3, CLUSTER).receive(frame);
    links(2, CLUSTER + 1).receive(frame);

    assertThat(received).isEmpty();
  }

  @Test
  void aFrameOfAnotherVersionOrCutShortIsDropped() {
    byte[] frame = frame();
    PeerTransport receiver = links(2, CLUSTER);
    for (int length = 0; length < frame.length; length++) {
      receiver.receive(Arrays.copyOf(frame, length));
    }
    for (int version : List.of(0, 1, ClusterFormat.NEWEST + 1)) {
      frame[0] = (byte) version;
      receiver.receive(frame);
    }
    // Only a greeting can show that an older frame comes from a release that reads a later one.
    receiver.send(1, Peers.Topic.CLUSTER, new byte[] {0});
    receiver.flush();
    sender.receive(frames.getLast());
    frame();
    byte[] ungreeted = frame();
    assertThat(PeerFrame.decode(ungreeted).introducesSender()).isFalse();
    for (int version : List.of(ClusterFormat.RELEASE_0_5 - 1, ClusterFormat.NEWEST + 1)) {
      ungreeted[0] = (byte) version;
      receiver.receive(ungreeted);
    }

    assertThat(received).isEmpty();
  }

  @Test
  void aRefusedRunsFramesDoNotCountBetweenItsGreetings() {
    PeerTransport receiver = links(2, CLUSTER);
    receiver.send(1, Peers.Topic.CLUSTER, new byte[] {0});
    receiver.flush();
    sender.receive(frames.getLast());
    frame();
    byte[] ungreeted = frame();
    assertThat(PeerFrame.decode(ungreeted).introducesSender()).isFalse();
    receiver.receive(ungreeted);
    assertThat(received).hasSize(1);
    lastBook.relocate(
        new Member(
            1,
            1 << 17,
            "n1",
            "http",
            "binary",
            "elsewhere",
            "zone",
            "host",
            ClusterFormat.NEWEST,
            0,
            1));
    receiver.receive(ungreeted);
    assertThat(received).hasSize(1);
  }

  @Test
  void noFlippedBitMakesTheReceiverThrow() {
    byte[] frame = frame();
    PeerTransport receiver = links(2, CLUSTER);
    for (int bit = 0; bit < 8 * frame.length; bit++) {
      byte[] damaged = frame.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      receiver.receive(damaged);
    }
    received.clear();
    receiver.receive(frame);

    assertThat(received).containsExactly(1);
  }

  @Test
  void aGreetingFromAnotherAddressOnlyClaimsThatPlace() {
    AddressBook book = new AddressBook(clock, member(1));
    book.learn(List.of(member(2)));
    List<Member> claims = new ArrayList<>();
    book.listenToMoves((_, claimant) -> claims.add(claimant), (_, _) -> {});
    Member copy =
        new Member(
            2, 9, "n2", "http", "binary", "other", "zone", "host", ClusterFormat.NEWEST, 0, 1);

    assertThat(book.admits(copy)).isFalse();
    assertThat(claims).containsExactly(copy);
    assertThat(book.member(2)).isEqualTo(member(2));
    assertThat(book.admits(member(2))).isTrue();
  }

  @Test
  void theAddressBookForgetsTheLeastRecentlyUsed() {
    AddressBook book = new AddressBook(clock, member(1));
    for (long id = 2; id < 2 * AddressBook.CAPACITY; id++) {
      book.learn(List.of(member(id), member(2)));
    }

    assertThat(book.members(List.of(2L, 3L))).containsExactly(member(2));
  }

  private byte[] frame() {
    sender.send(2, Peers.Topic.RAFT, new byte[] {1});
    sender.flush();
    return frames.getLast();
  }

  private PeerTransport links(long id, long cluster) {
    AddressBook book = new AddressBook(clock, member(id));
    book.learn(List.of(member(1), member(2)));
    lastBook = book;
    PeerTransport links =
        new PeerTransport(
            (_, lane, frame) -> {
              lanes.add(lane);
              frames.add(frame);
            },
            book);
    links.orderLivesBy(
        new LifeOrder(id, new SplittableRandom(id), new MemoryLives(), Set::of, (_, _) -> {}));
    links.enter(cluster);
    links.listen(
        Peers.Topic.RAFT, (_, message) -> received.add(message.length == 0 ? 0 : (int) message[0]));
    return links;
  }

  private static Member member(long id) {
    return new Member(
        id, 1, "n" + id, "http", "binary", "peer" + id, "zone", "host", ClusterFormat.NEWEST, 0, 1);
  }
}
