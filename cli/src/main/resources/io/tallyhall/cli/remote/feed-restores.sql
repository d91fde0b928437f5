-- What `tallyhall feed --into` needs to go on after a restore.

-- Rows that no longer count, since a restore lacks them.
create table tallyhall.lost_line_items (like tallyhall.line_items, restored_at timestamptz not null);

-- One row for each follower that is reading the feed again. The parts of one selection have the
-- same `followers` after the same restore.
create table tallyhall.rereadings (
  workspace text not null,
  part text not null,
  followers text not null,
  restored_at timestamptz not null,
  kept_since timestamptz not null,
  primary key (workspace, part)
);

-- What the parts of one selection have been given again so far.
create table tallyhall.reread_items (
  like tallyhall.line_items,
  followers text not null,
  primary key (followers, decided_at, id)
);
