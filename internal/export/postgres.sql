-- Two first runs must not both make the tables.
select pg_advisory_xact_lock(hashtext('kestrel_export'));

create table if not exists kestrel_export (
    only_row        boolean primary key default true check (only_row),
    chain           bytea not null,
    from_cursor     text not null,
    next_cursor     text not null,
    postings        bigint not null default 0,
    complete_before timestamptz
);

create table if not exists kestrel_postings (
    batch           bigint not null,
    place           integer not null,
    time            timestamptz not null,
    kind            text not null,
    id              bytea,
    transaction_id  bytea,
    from_account    bytea,
    to_account      bytea,
    amount          numeric(20) not null,
    fee             numeric(20) not null,
    fee_account     bytea,
    held            numeric(20) not null,
    freed           numeric(20) not null,
    reference       numeric(20) not null,
    whole_reference bytea,
    primary key (batch, place)
);

create or replace view kestrel_changes as
    select batch, place, time, kind, from_account as account, freed - amount - fee - held as change
        from kestrel_postings where from_account is not null
    union all
    select batch, place, time, kind, to_account, amount from kestrel_postings where to_account is not null
    union all
    select batch, place, time, 'fee', fee_account, fee from kestrel_postings where fee_account is not null;
