create table limits (id int primary key, used bigint not null, cap bigint not null) with (fillfactor = 50);
insert into limits select id, 0, 1000000000000000 from generate_series(0, 39999) id;

-- A deployment would also delete rows older than 24 h. No run lasts that long.
create table decisions (
  decided_at timestamptz not null default now(),
  amount bigint not null,
  limit_id int not null,
  allowed boolean not null default true,
  key uuid primary key
);
analyze limits;

-- Counts a key that was just inserted, or records its refusal.
create function count_or_refuse(k uuid, l int, n bigint) returns boolean language plpgsql as $$
begin
  update limits set used = used + n where id = l and used + n <= cap;
  if found then return true; end if;
  update decisions set allowed = false where key = k;
  return false;
end $$;

-- Updates each limit once and returns the refused keys. Concurrent batches must share no key and
-- at most one limit, or they can deadlock.
create function charge_batch(ks uuid[], ls int[], ns bigint[]) returns setof uuid language plpgsql as $$
declare
  counted uuid[];
  too_big uuid[];
begin
  with fresh as (
    insert into decisions (key, limit_id, amount) select * from unnest(ks, ls, ns)
    on conflict do nothing returning key, limit_id, amount
  ), charged as (
    update limits set used = used + total
    from (select limit_id, sum(amount)::bigint total from fresh group by 1) t
    where id = limit_id and used + total <= cap returning id
  )
  select array_agg(key) filter (where fits), array_agg(key) filter (where not fits) into counted, too_big
  from (select key, limit_id in (select id from charged) fits from fresh) f;

  if too_big is not null then -- near a limit: decide one by one
    perform count_or_refuse(key, limit_id, amount) from decisions where key = any (too_big);
  end if;
  return query select key from decisions
    where key = any (array(select unnest(ks) except select unnest(counted))) and not allowed;
end $$;
