package io.tallyhall.cluster.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks an address who runs there. It is answered whether or not the asker is believed. */
final class RollCall {
  /** Longer than the slowest round trip that a cluster works with. */
  static final long TIMEOUT_MILLIS = 5_000;

  /**
   * @param ids the members whose addresses are wanted
   * @param holder whom the asker has for the identity that it expects at this address
   */
  record Question(Member asker, List<Long> ids, @Nullable Member holder) {}

  /**
   * @param cluster 0 from an empty node
   * @param known those of the ids asked for that it has an address of
   * @param move null if it has been ready since it last moved or was displaced
   * @param askersGroups if the asker asked about itself, the voters of each group here in which it
   *     votes
   * @param hearsRival it hears the asker's identity at another address
   * @param adoptions the names of those that have led to its cluster
   */
  record Answer(
      long cluster,
      Member self,
      Standing standing,
      List<Member> known,
      @Nullable Move move,
      List<List<Long>> askersGroups,
      boolean hearsRival,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> adoptions) {
    /** Whether its cluster came from one that has had only those adoptions. */
    boolean isAdoptedSince(List<String> earlier) {
      return adoptions.size() > earlier.size()
          && adoptions.subList(0, earlier.size()).equals(earlier);
    }

    boolean isFromASettledMember() {
      return standing == Standing.MEMBER && move == null;
    }
  }

  /**
   * What a node that has moved knows of its original, or a displaced one of its successor.
   *
   * @param vouched an operator has said that the other is gone for good
   */
  record Move(boolean vouched) {}

  enum Standing {
    /** It has not joined a cluster. */
    EMPTY,
    /** It has moved or was displaced, and is looking for the other process. */
    CHECKING,
    COPY,
    MEMBER
  }

  private static final RpcMethod<Question, Answer> METHOD =
      new RpcMethod<>("roll-call", Question.class, Answer.class);

  private final AddressBook book;
  private final RpcEndpoint rpc;

  RollCall(AddressBook book, RpcEndpoint rpc) {
    this.book = book;
    this.rpc = rpc;
  }

  void serve(Function<Question, Answer> answer) {
    rpc.serveGuests(METHOD, (_, question, reply) -> reply.accept(answer.apply(question)));
  }

  /** Does not run the callback if the address is silent. */
  void ask(String address, List<Long> ids, @Nullable Member holder, Consumer<Answer> answered) {
    rpc.callAddress(
        address,
        METHOD,
        new Question(book.self(), ids, holder),
        TIMEOUT_MILLIS,
        answer -> {
          if (answer != null) {
            answered.accept(answer);
          }
        });
  }
}
