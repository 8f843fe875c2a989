-- The deletion of an evicted version from an archive with locks, against `hold add` and against a second attempt that
-- may rely on the object. The ballots are those of decision.m, without restores. The lock is set and released at any
-- time, a DELETE takes effect at any time after its ballot has chosen it, and a crash is a step that is never taken.
const
  EXECUTOR_COUNT: 3;

  CONFIRM_DELETION: true;    -- the tombstone needs a second chosen verdict, which no later ballot can refuse
  RETAIN_BYTES: true;        -- `hold add` returns the bytes of an endangered object to the replicas
  RETENTION_STOPS_EVICTION: true;
  REFUSAL_ENDANGERS: true;   -- a refusal records that the DELETE of an earlier ballot may be in flight
  CANCEL_KEEPS_DANGER: true; -- false: only the latest verdict records that
  AWAIT_RESUMPTION: true;    -- `hold add` waits for an intent that it reads with the bytes
  PREPARE_ENDANGERS: false;  -- true: every intent records it

type
  Executor: 1..EXECUTOR_COUNT;  -- also its ballot
  Ballot: 0..EXECUTOR_COUNT;
  Verdict: enum {UNDECIDED, DELETE, DELETED, CANCEL, REFUSED};

var
  prepared, accepted_ballot, cancelled: Ballot;
  accepted: Verdict;
  is_endangered, is_retained, has_hold, has_tombstone, has_object, has_copy, is_locked: boolean;
  command: enum {UNUSED, READING, RETAINING, PROTECTED, REPORTED};
  attempt_2: enum {UNOPENED, OPENED, RELIES, UPLOADS};
  executors: array [Executor] of record
    phase: enum {IDLE, PREPARED, WRITING, VERIFYING, CHOSEN, ENDED};
    verdict: Verdict; is_adopted: boolean;
  end;

function is_deleting(): boolean; begin return accepted = DELETE | accepted = DELETED; end;
function is_pending(): boolean; begin return !has_tombstone & (prepared > cancelled | is_deleting()); end;

startstate begin
  prepared := 0; accepted_ballot := 0; cancelled := 0; accepted := UNDECIDED; clear executors;
  is_endangered := false; is_retained := false; has_hold := false; has_tombstone := false;
  has_object := true; has_copy := true; is_locked := false; command := UNUSED; attempt_2 := UNOPENED;
end;

rule "set or release the lock" begin is_locked := !is_locked; end;

ruleset e: Executor do alias executor: executors[e] do
  rule "prepare" executor.phase = IDLE ==> begin
    executor.phase := PREPARED; is_endangered := is_endangered | PREPARE_ENDANGERS;
    if prepared < e then prepared := e; end;
  end;

  rule "select a verdict" executor.phase = PREPARED ==> begin
    executor.phase := prepared > e ? ENDED : WRITING;
    executor.is_adopted := is_deleting() | is_endangered;
    executor.verdict := is_deleting() ? accepted : (has_hold | attempt_2 != UNOPENED ? CANCEL : DELETE);
    -- The loss of the object resumes a refused removal, whatever the holds are.
    if accepted = REFUSED & is_endangered & !has_object & !is_retained then executor.verdict := DELETE; end;
  end;

  rule "write the verdict" executor.phase = WRITING ==> begin
    executor.phase := VERIFYING;
    if accepted_ballot <= e then
      accepted_ballot := e; accepted := executor.verdict;
      if !CANCEL_KEEPS_DANGER then is_endangered := false; end;
    end;
    if REFUSAL_ENDANGERS & executor.verdict = REFUSED & executor.is_adopted then is_endangered := true; end;
  end;

  rule "read the intent again" executor.phase = VERIFYING ==> begin executor.phase := prepared > e ? ENDED : CHOSEN; end;

  rule "apply the DELETE" executor.phase = CHOSEN & executor.verdict = DELETE ==> begin
    has_object := has_object & is_locked;
    executor.verdict := has_object ? REFUSED : DELETED;
    if has_object | CONFIRM_DELETION then executor.phase := WRITING; end;
  end;

  rule "commit the result" executor.phase = CHOSEN & executor.verdict != DELETE ==> begin
    executor.phase := ENDED;
    if executor.verdict = DELETED then has_tombstone := true; elsif cancelled < e then cancelled := e; end;
  end;
end; end;

rule "commit the hold" command = UNUSED ==> begin has_hold := true; command := READING; end;

rule "`hold add` reads the version" command = READING & !is_pending() ==> begin
  command := has_tombstone ? REPORTED : (RETAIN_BYTES & is_endangered ? RETAINING : PROTECTED);
end;

rule "`hold add` commits the retention" command = RETAINING ==> begin is_retained := true; end;
rule "`hold add` finds the bytes" command = RETAINING & is_retained & has_copy & (AWAIT_RESUMPTION -> !is_pending())
==> begin command := has_tombstone ? REPORTED : PROTECTED; end;

rule "the replicas repair their copies" is_retained & has_object ==> begin has_copy := true; end;
rule "the replicas evict" has_object & !(is_retained & RETENTION_STOPS_EVICTION) ==> begin has_copy := false; end;

rule "commit attempt 2" attempt_2 = UNOPENED ==> begin attempt_2 := OPENED; end;

rule "attempt 2 reads the version" attempt_2 = OPENED ==> begin
  attempt_2 := has_object & !has_tombstone & !is_pending() & !is_endangered ? RELIES : UPLOADS;
end;

invariant "held_version_survives" command = PROTECTED -> (has_object | has_copy) & !has_tombstone;
invariant "saved_bytes_survive" attempt_2 = RELIES -> has_object;

-- A manifest entry, and so an event, needs an object that is not endangered.
invariant "saved_file_is_archived" attempt_2 = RELIES -> !is_endangered;
