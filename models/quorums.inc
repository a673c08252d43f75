/* The quorum rules of a view change. A set of voters is a bit mask of the arbitrator (bit 0) and two
 * groups of two nodes (bits 1-2 and 3-4).
 */

#define VOTER_COUNT 5
#define ARBITRATOR 1
#define GROUP_0 6
#define GROUP_1 24
#define ALL_VOTERS 31

#define bit_of(voter) (1 << (voter))
#define contains_all(set, subset) (((set) & (subset)) == (subset))

#ifdef NO_GROUP_COVERAGE
#define covers_groups(set) true
#else
#define covers_groups(set) (((set) & GROUP_0) && ((set) & GROUP_1))
#endif

#ifdef NO_TIE_BREAKER
#define breaks_tie(set) true
#else
#define breaks_tie(set) \
  (((set) & ARBITRATOR) || contains_all(set, GROUP_0) || contains_all(set, GROUP_1))
#endif

#define is_quorum(set) (covers_groups(set) && breaks_tie(set))

/* `set` intersects every quorum even without `voter`, if that voter is in `unverified`. */
#ifdef NO_ROLLBACK_TOLERANCE
#define tolerates_rollback(set, unverified, voter) true
#else
#define tolerates_rollback(set, unverified, voter) \
  (!((set) & (unverified) & bit_of(voter)) || !is_quorum((ALL_VOTERS & ~(set)) | bit_of(voter)))
#endif

#define is_recovery_quorum(set, unverified) \
  (is_quorum(set) && tolerates_rollback(set, unverified, 0) && \
   tolerates_rollback(set, unverified, 1) && tolerates_rollback(set, unverified, 2) && \
   tolerates_rollback(set, unverified, 3) && tolerates_rollback(set, unverified, 4))
