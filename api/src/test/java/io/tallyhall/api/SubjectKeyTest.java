package io.tallyhall.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubjectKeyTest {
  @Test
  void aKeyThatACallerMightMakeUpLiesWhereEarlierReleasesPutIt() {
    assertThat(Position.of("w", "~for/ann/1"))
        .isEqualTo(new Position(0x469542b3ece7ae50L, 0xdff13c15804c8d2cL, 0x3d0a4a683395c930L));
  }

  @Test
  void theKeysOfASubjectLieTogether() {
    assertThat(placeOf("ann", "1"))
        .isEqualTo(placeOf("ann", "2"))
        .isNotEqualTo(placeOf("bob", "1"));
  }

  private static long placeOf(String subject, String id) {
    return Position.of("w", SubjectKey.of(Party.of(subject), id)).keyHigh() & Position.SUBJECT_BITS;
  }
}
