-- What `tallyhall feed --into` creates in its first run.
create schema if not exists tallyhall;

create table tallyhall.line_items (
  id text collate "C" not null,
  type text not null,
  workspace text not null,
  key text not null,
  decided_at timestamptz not null,
  subject text,
  member text,
  labels jsonb not null,
  amounts jsonb not null,
  -- An id always comes with the same time. With that first, new rows touch only the index's end.
  primary key (decided_at, id)
);

-- One row for each follower. The workspace is empty if it follows all of them.
create table tallyhall.feed_cursors (
  workspace text not null,
  part text not null,
  cursor text,
  complete_through timestamptz,
  primary key (workspace, part)
);

create view tallyhall.feed_lag as
select workspace, part, extract(epoch from now() - complete_through) as seconds
from tallyhall.feed_cursors;

-- One row for each meter of each line item.
create view tallyhall.work as
select workspace, decided_at, subject, member, labels, meter,
  case type when 'billed' then amount::bigint else 0 end as billed,
  case type when 'refunded' then amount::bigint else 0 end as refunded
from tallyhall.line_items, jsonb_each_text(amounts) as each (meter, amount);

create view tallyhall.daily_usage as
select workspace, (decided_at at time zone 'UTC')::date as day, subject, member, labels, meter,
  sum(billed) as billed, sum(refunded) as refunded
from tallyhall.work
group by workspace, day, subject, member, labels, meter;

-- Give it a final row's period_start and period_end.
create function tallyhall.invoice_by_subject(of_workspace text, period_start timestamptz, period_end timestamptz)
returns table (subject text, meter text, billed numeric, refunded numeric)
language sql stable as $$
  select subject, meter, sum(billed), sum(refunded)
  from tallyhall.work
  where workspace = of_workspace and decided_at >= period_start and decided_at < period_end
  group by subject, meter
$$;
