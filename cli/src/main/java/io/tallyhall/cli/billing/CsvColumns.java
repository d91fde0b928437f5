package io.tallyhall.cli.billing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the columns of one kind of table mean. Names are in lower case. */
interface CsvColumns {
  /** What a row is called in messages. */
  String rowName();

  List<String> required();

  default List<String> missingFrom(List<String> header) {
    return required().stream().filter(name -> !header.contains(name)).toList();
  }

  /** The name that another spelling stands for. */
  String canonical(String name);

  /** False for a column that is ignored in a table with that header. */
  boolean isRead(String name, List<String> header);

  /** Why a column that is read cannot have this name; null if it can. */
  @Nullable String objectionTo(String name);

  /** Whether a spreadsheet could have changed such a cell unnoticed. */
  boolean isFreeText(String name);

  boolean isAmount(String name, List<String> header);

  /** Whether three digits in that column are no sign that the amount before was split. */
  default boolean mayFollowAnAmount(String name, List<String> header) {
    return isAmount(name, header);
  }

  /** Tells data from a title, by the cells that are filled. */
  boolean looksLikeRow(List<String> cells);
}
