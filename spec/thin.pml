/*
 * Thin entries in the round log (journal/decisions/thin-entries.md), for one stream.
 * scripts/check-model runs it.
 *
 * Writers fence, recover and append as in log.pml. But a replica may get an entry that its sender knows to be
 * committed as a mark alone, without its bytes. Two properties must hold in every state:
 *
 *   - No index is acknowledged with two values, and a writer gets the bytes of the tail that it recovers.
 *   - Until an acknowledged entry is released, a majority of the replicas have its bytes. One that has lost its
 *     disk is excused until it votes again. A copy that can't be read counts, since it is mended.
 *
 * Each switch adds events:
 *   WIPES    replica 0 loses its disk, and rejoins
 *   MOVES    the last writer moves the stream from the last replica to a newcomer
 *   CURSORS  a cursor passes the first entry, which replicas may drop once a majority has that cursor
 *   DAMAGE   replica 1 can't read the first entry, and mends it from a peer
 *
 * Planted bugs, each of which must break a property:
 *   THIN_TAIL         an entry may be thin before it is committed
 *   VOTES_WHILE_THIN  a replica that rejoins copies marks, and votes
 *   MOVES_WHILE_THIN  a move ends once a majority of each list has the marks
 *   SKIPS_BY_CURSOR   a replica needs no bytes before its own cursor, which a majority may never save
 *   MENDS_WITH_MARKS  a peer's thin entry replaces an unreadable one
 */

#ifndef REPLICAS
#define REPLICAS 3
#endif
#ifndef WRITERS
#define WRITERS 2
#endif
#ifndef LENGTH
#define LENGTH 2
#endif
#ifdef MOVES
#define NODES (REPLICAS + 1)
#else
#define NODES REPLICAS
#endif
#define WIPED 0
#define DAMAGED 1

/* Sets of nodes are bits. */
#define BIT(i) (1 << (i))
#define SIZE(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1))
#define OLD_LIST (BIT(REPLICAS) - 1)
#define NEW_LIST (OLD_LIST + BIT(REPLICAS - 1))
#define is_majority(s, list) (2 * SIZE((s) & (list)) > REPLICAS)
#ifdef MOVES
#define moves(e) ((e) == WRITERS - 1)
#else
#define moves(e) false
#endif
#define is_quorum(s) (is_majority(s, OLD_LIST) && (!moves(e) || is_majority(s, NEW_LIST)))

/* So are sets of entries, with a bit for each index and each epoch that may write there. */
#define ENTRY(i, e) BIT(3 * (i) + (e))
#define AT(s, i) ((s) & 7 << 3 * (i))
#define FIRST(s, n) ((s) & BIT(3 * (n)) - 1)

byte promised[NODES], accepted[NODES];
byte marks[NODES], bytes[NODES], commit[NODES]; /* The last is a count. */
byte replicas = OLD_LIST;
byte acknowledged;
byte cursors, trimmed; /* Those whose cursor has passed the first entry, and those that have dropped it. */
byte know_of_wipe;
bool rejoining, unreadable, was_damaged;

hidden byte i, j, holders, taken, told;

#define votes(r) (r != WIPED || !rejoining)
#define outranks(r, epoch, log) (accepted[r] > epoch || (accepted[r] == epoch && SIZE(marks[r]) > SIZE(log)))
#define readable(r) (r == DAMAGED && unreadable -> bytes[r] & ~7 : bytes[r])
#ifdef SKIPS_BY_CURSOR
#define unneeded(r) (cursors & BIT(r) -> 7 : 0)
#else
#define unneeded(r) (trimmed & BIT(r) -> 7 : 0)
#endif
#define is_whole(r) ((marks[r] & ~bytes[r] & ~unneeded(r)) == 0)

inline check() {
  for (i : 0 .. LENGTH - 1) {
    holders = (rejoining -> BIT(WIPED) : 0);
    for (j : 0 .. NODES - 1) { holders = holders | (bytes[j] & AT(acknowledged, i) -> BIT(j) : 0) }
    assert(SIZE(AT(acknowledged, i)) <= 1);
    assert(!AT(acknowledged, i) || is_majority(holders, replicas) || (i == 0 && is_majority(cursors, OLD_LIST)))
  }
}

/* Of the entries that are new to the replica, those in `its_bytes` come with their bytes. */
inline take(who, its_epoch, its_log, its_bytes, its_commit) {
  taken = (accepted[who] == its_epoch -> marks[who] | its_log : (its_log));
  bytes[who] = (bytes[who] | its_bytes & ~marks[who]) & taken & ~(trimmed & BIT(who) -> 7 : 0);
  marks[who] = taken;
  accepted[who] = its_epoch;
  promised[who] = (promised[who] < its_epoch -> (its_epoch) : promised[who]);
  commit[who] = (commit[who] < its_commit -> (its_commit) : commit[who])
}

/* The first reply that shows a new incarnation voids the old one's votes. */
inline hear(r) {
  if
  :: (know_of_wipe & BIT(r)) && !heard_of_wipe ->
    heard_of_wipe = true;
    for (i : 0 .. LENGTH) { held[i] = held[i] & ~BIT(WIPED) }
  :: else
  fi
}

inline prepare() {
  promised[r] = e;
  hear(r);
  held[0] = held[0] | BIT(r);
  if
  :: outranks(r, best, log) ->
    best = accepted[r];
    log = marks[r];
    committed = commit[r];
    at_hand = log & ~FIRST(log, committed);
    assert((at_hand & ~bytes[r]) == 0)
  :: else
  fi
}

inline recover() {
  base = SIZE(log);
  for (i : base .. LENGTH - 1) { log = log | ENTRY(i, e); at_hand = at_hand | ENTRY(i, e) }
  held[0] = 0;
  best = 0;
  recovered = true
}

inline append() {
#ifdef THIN_TAIL
  whole = (whole -> at_hand : 0);
#else
  whole = (whole -> at_hand : at_hand & ~FIRST(log, committed));
#endif
  told = (committed < length -> (committed) : length);
  take(r, e, FIRST(log, length), whole, told);
  hear(r);
  for (i : 0 .. SIZE(marks[r])) {
    held[i] = held[i] | BIT(r);
    if
    :: is_quorum(held[i]) ->
      acknowledged = acknowledged | FIRST(log, i);
      committed = (committed < i -> i : committed)
    :: else
    fi
  }
#ifndef MOVES_WHILE_THIN
  filled = filled | (moves(e) && is_whole(r) -> BIT(r) : 0);
#else
  filled = filled | (moves(e) -> BIT(r) : 0);
#endif
  if
  :: moves(e) && is_quorum(held[0]) && is_majority(filled, NEW_LIST) -> replicas = NEW_LIST
  :: else
  fi
}

#define reaches(r) (votes(r) && promised[r] <= e && (r < REPLICAS || moves(e)))

/* The first writer opens an empty stream, so it needs no promises. */
proctype writer(byte e) {
  byte best, log, at_hand, base, committed;
  byte held[LENGTH + 1]; /* Those that have so many entries. Before recovery, those that have promised. */
  byte filled;           /* Those that have said, in a move, that they lack no bytes. */
  bool recovered, heard_of_wipe;
  byte r, length, whole;
end:
  do
  :: d_step { !recovered && (e == 0 || is_quorum(held[0])) -> recover(); skip }
  :: atomic {
       !recovered && e != 0 && !is_quorum(held[0]) -> select(r : 0 .. NODES - 1);
       d_step { if :: reaches(r) -> prepare() :: else fi; r = 0 }
     }
  :: atomic {
       recovered -> select(r : 0 .. NODES - 1); select(length : base .. LENGTH); select(whole : 0 .. 1);
       d_step { if :: reaches(r) -> append() :: else fi; check(); r = 0; length = 0; whole = 0 }
     }
  od
}

inline learn_release(to, from) {
  if
  :: (trimmed & BIT(from)) && commit[to] > 0 -> trimmed = trimmed | BIT(to); bytes[to] = bytes[to] & ~7
  :: else
  fi
}

inline fill(to, from) {
  bytes[to] = bytes[to] | readable(from) & marks[to] & ~(trimmed & BIT(to) -> 7 : 0);
  learn_release(to, from)
}

/* A copy has the bytes that its source has. */
inline copy(to, from) {
  told = readable(from);
  take(to, accepted[from], marks[from], told, commit[from]);
  learn_release(to, from)
}

#define heeds(to, from) (votes(to) && votes(from) && promised[to] <= promised[from])

proctype peers() {
  byte to, from;
end:
  do
  :: atomic {
       select(to : 0 .. NODES - 1); select(from : 0 .. NODES - 1);
       if
       :: d_step { fill(to, from) }
       :: d_step { heeds(to, from) && outranks(from, accepted[to], marks[to]) -> copy(to, from) }
#ifdef CURSORS
       :: d_step { commit[to] > 0 && to < REPLICAS -> cursors = cursors | BIT(to) }
       :: d_step {
            commit[to] > 0 && is_majority(cursors, OLD_LIST) ->
            trimmed = trimmed | BIT(to); bytes[to] = bytes[to] & ~7
          }
#endif
#ifdef DAMAGE
       :: d_step { !was_damaged && commit[DAMAGED] > 0 && AT(bytes[DAMAGED], 0) -> was_damaged = true; unreadable = true }
       :: d_step { unreadable && AT(readable(from) & marks[DAMAGED], 0) -> unreadable = false }
#ifdef MENDS_WITH_MARKS
       :: d_step {
            unreadable && AT(marks[from] & ~bytes[from], 0) -> unreadable = false; bytes[DAMAGED] = bytes[DAMAGED] & ~7
          }
#endif
#endif
       fi;
       d_step { check(); to = 0; from = 0 }
     }
  od
}

/* It asks the list that the stream has when its disk is lost, or that it moves from. */
proctype wipe() {
  byte r, list;
  d_step {
    rejoining = true; list = replicas;
    promised[WIPED] = 0; accepted[WIPED] = 0; marks[WIPED] = 0; bytes[WIPED] = 0; commit[WIPED] = 0;
    trimmed = trimmed & ~BIT(WIPED)
  }
end:
  do
  :: atomic {
       !is_majority(know_of_wipe, list) -> select(r : 1 .. NODES - 1);
       d_step {
         know_of_wipe = know_of_wipe | BIT(r);
         promised[WIPED] = (promised[r] > promised[WIPED] -> (promised[r]) : promised[WIPED]);
         if :: outranks(r, accepted[WIPED], marks[WIPED]) -> copy(WIPED, r) :: else fi;
         r = 0
       }
     }
  :: atomic {
#ifdef VOTES_WHILE_THIN
       is_majority(know_of_wipe, list) ->
#else
       is_majority(know_of_wipe, list) && is_whole(WIPED) ->
#endif
       d_step { know_of_wipe = know_of_wipe | BIT(WIPED); rejoining = false; list = 0; check(); skip }
       break
     }
  od
}

init {
  byte e;
  atomic {
    for (e : 0 .. WRITERS - 1) { run writer(e) }
    run peers();
#ifdef WIPES
    run wipe()
#endif
  }
}
