#include "server/storage/upload_state.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/tagged_codec.h"
#include "server/storage/format1_state.h"

namespace haul::storage {
namespace {

UploadState draw_state(RandomSource& random) {
  const auto draw_attempt = [&] { return Attempt{{random.draw_below(4)}, random.draw_below(3)}; };
  UploadState state{.latest_attempt = draw_attempt(), .expected_size = random.draw_below(3)};
  state.fenced_attempt = draw_attempt();
  state.recording_start_ns = random.draw_u32() % 3;
  state.superseded_end_ns = random.draw_u32() % 3;
  state.unsealed_root_number = random.draw_u32() % 3;
  if (random.draw_bool(0.2)) state.expected_sha256 = Sha256Digest{};
  const auto draw_order = [&] {
    return RemovalOrder{random.draw_below(3), static_cast<RemovalVerdict>(random.draw_below(5)),
                        draw_attempt()};
  };
  state.removal_intent = {draw_attempt(), draw_order(), draw_order(), random.draw_below(3),
                          draw_attempt()};
  state.notified_removal = draw_attempt();
  state.policy = {random.draw_below(3), random.draw_below(3), random.draw_bool(0.5) ? "hold" : ""};
  state.former_holders = {{random.draw_below(2), random.draw_below(3)}};
  state.record_append(random.draw_below(4), random.draw_u32() % 3);
  state.add_synced_size(random.draw_below(4));
  state.chunk_sets = {
      {draw_attempt(),
       Sha256State{.words = {random.draw_u32() % 2}, .byte_count = random.draw_below(3)},
       random.draw_bool(0.2) ? ChunkSet::kAllChunks : random.draw_below(2)}};
  if (random.draw_bool(0.5)) {
    state.seal = upload::Seal{random.draw_below(2)};
    state.completions = {{state.latest_attempt, random.draw_u32() % 3, random.draw_bool(0.5)}};
  }
  if (random.draw_bool(0.5)) {
    state.exports = {{.key = random.draw_bool(0.5) ? "first" : "second",
                      .revision = random.draw_u32() % 2,
                      .status = static_cast<ObjectStatus>(random.draw_below(3)),
                      .attempt = draw_attempt()}};
  }
  const UploadState removed{.latest_attempt = random.draw_bool(0.3) ? draw_attempt() : Attempt{}};
  return merge_states(state, removed.make_tombstone(random.draw_bool(0.5)));
}

UploadState migrate(const format1::UploadState& state) {
  return format1::migrate_state({"truck", "name", 100}, state);
}

TEST(UploadStateTest, MergeIsCommutativeAssociativeAndIdempotent) {
  SeededRandom random(1);
  for (int count = 0; count < 20'000; ++count) {
    const std::array states{draw_state(random), draw_state(random), draw_state(random)};
    const UploadState pair = merge_states(states[0], states[1]);
    ASSERT_EQ(pair, merge_states(states[1], states[0]));
    ASSERT_EQ(pair, merge_states(pair, states[0]));
    ASSERT_EQ(merge_states(pair, states[2]),
              merge_states(states[0], merge_states(states[1], states[2])));
    ASSERT_EQ(decode_tagged<UploadState>(Bytes(encode_tagged(pair))), pair);
  }
}

TEST(UploadStateTest, LaterAttemptDoesNotNarrowTheRecordingRange) {
  const auto make_state = [](std::uint64_t ordinal, std::int64_t start_ns, std::int64_t end_ns) {
    return UploadState{.latest_attempt = {{ordinal}},
                       .expected_sha256 = Sha256Digest{},
                       .modification_time_ns = end_ns,
                       .recording_start_ns = start_ns};
  };
  const UploadState second = make_state(2, 10, 20);
  const UploadState merged = merge_states(make_state(1, 30, 40), second);
  EXPECT_EQ(merged.modification_time_ns, 20);
  EXPECT_EQ(merged.get_highest_end_ns(), 40);
  EXPECT_FALSE(merged.is_start_estimated);
  EXPECT_EQ(merge_states(second, merged), merged);
  EXPECT_EQ(merge_states(merged, make_state(3, 10, 40)), make_state(3, 10, 40));

  // Release 0.2.1 stored no start, and release 0.1 no time at all.
  EXPECT_TRUE(merge_states(make_state(1, 0, 40), second).is_start_estimated);
  const UploadState migrated =
      merge_states(migrate({.generation = 1, .completion_sequence = 1}), second);
  EXPECT_TRUE(migrated.is_start_estimated);
  EXPECT_EQ(migrated.get_highest_end_ns(), INT64_MAX);
}

TEST(UploadStateTest, ASecondSealDoesNotChangeAnArchivedCompletionTime) {
  const Attempt attempt{{1}};
  const auto make_state = [&](std::int64_t unix_seconds, Attempt archived_attempt) {
    return UploadState{.latest_attempt = attempt,
                       .seal = upload::Seal{1},
                       .completions = {{attempt, unix_seconds}},
                       .archived_attempt = archived_attempt};
  };
  const UploadState archived = make_state(101, attempt);
  for (const std::int64_t unix_seconds : {100, 102}) {
    EXPECT_EQ(merge_states(archived, make_state(unix_seconds, {})), archived);
    EXPECT_EQ(merge_states(make_state(unix_seconds, {}), archived), archived);
  }
  // A rebuild from two manifests gives the same result as the replicas' merge.
  EXPECT_EQ(merge_states(archived, make_state(100, attempt)), make_state(100, attempt));
}

TEST(UploadStateTest, OnlyACompletionChangesTheModificationTimeOfASavedFile) {
  const auto make_state = [](std::uint64_t ordinal, std::int64_t time_ns, bool is_complete) {
    UploadState state{.latest_attempt = {{ordinal}}, .modification_time_ns = time_ns};
    if (is_complete) state.completions = {{state.latest_attempt}};
    return state;
  };
  for (const std::int64_t time_ns : {0, 10}) {
    UploadState state = make_state(1, time_ns, true);
    for (const UploadState& unfinished : {make_state(2, 20, false), make_state(4, 40, false)}) {
      EXPECT_EQ(merge_states(unfinished, state), merge_states(state, unfinished));
      state = merge_states(state, unfinished);
      EXPECT_EQ(decode_tagged<UploadState>(Bytes(encode_tagged(state))), state);
      EXPECT_EQ(state.get_saved_modification_time_ns(), time_ns);
    }
    EXPECT_EQ(merge_states(state, make_state(3, 5, true)).get_saved_modification_time_ns(), 5);
    EXPECT_EQ(merge_states(state, make_state(4, 40, true)).get_saved_modification_time_ns(), 40);
  }
}

TEST(UploadStateTest, TombstoneForgetsOnlyTheSizesOfCoveredAttempts) {
  UploadState first{.latest_attempt = {{1}}};
  UploadState second{.latest_attempt = {{2}}};
  first.add_synced_size(100);
  second.add_synced_size(10);
  const UploadState merged = merge_states(first, second);
  EXPECT_EQ(merged.get_known_size(), 100U);
  EXPECT_EQ(merge_states(merged, first.make_tombstone(false)).get_known_size(), 10U);
  EXPECT_TRUE(merge_states(merged, second.make_tombstone(false)).is_removed());
}

TEST(MigratedStateTest, LaterGenerationCoversTheCompletionOfAStaleReplica) {
  const UploadState merged =
      merge_states(migrate({.generation = 1, .known_size = 100, .completion_sequence = 7}),
                   migrate({.generation = 2, .known_size = 30}));
  EXPECT_TRUE(merged.is_live());
  EXPECT_FALSE(merged.is_complete());
  EXPECT_EQ(merged.get_known_size(), 30U);
  EXPECT_EQ(merged.get_generation(), 2U);
}

TEST(MigratedStateTest, OldTombstoneKeepsItsObjectAndCoversNoNewAttempt) {
  const UploadState tombstone = migrate({.generation = 3, .ended_generation = 3});
  EXPECT_TRUE(
      merge_states(tombstone, migrate({.generation = 3, .completion_sequence = 9})).is_removed());
  EXPECT_EQ(tombstone.kept_attempt, tombstone.removed_attempt);
  EXPECT_TRUE(merge_states(tombstone, {.latest_attempt = {{1}}}).is_live());
}

TEST(MigratedStateTest, NewTombstoneCoversEverySequenceNumberOfItsGeneration) {
  const UploadState tombstone = migrate({.generation = 1, .known_size = 30}).make_tombstone(false);
  EXPECT_TRUE(
      merge_states(tombstone, migrate({.generation = 1, .completion_sequence = 9})).is_removed());
}

TEST(DeclaredLabelsTest, LastUntilOtherLabelsOrATombstoneReplaceThem) {
  const auto make_state = [](std::uint64_t ordinal, const std::string& value) {
    const Attempt attempt{{ordinal}};
    return UploadState{.latest_attempt = attempt,
                       .declared_labels = DeclaredLabels{attempt, {{"trip", value}}}};
  };
  const UploadState first = make_state(1, "z");
  const UploadState second = make_state(2, "a");
  EXPECT_EQ(merge_states(first, {.latest_attempt = {{3}}}).get_labels(), first.get_labels());
  EXPECT_EQ(merge_states(first, second).get_labels(), second.get_labels());
  EXPECT_EQ(merge_states(second, first).get_labels(), second.get_labels());
  EXPECT_FALSE(merge_states(first, second.make_tombstone(false)).declared_labels);
}

TEST(UploadStateTest, OnlyAPossibleDeleteEndangersAnObject) {
  const Attempt first{{1}};
  const ExportRecord object{.attempt = first};
  const auto is_endangered = [&](RemovalVerdict verdict, Attempt endangered_attempt) {
    const RemovalOrder order{1, verdict, first};
    return UploadState{.removal_intent = {endangered_attempt, order, order}}.is_endangered(object,
                                                                                           {{2}});
  };
  EXPECT_FALSE(is_endangered(RemovalVerdict::kCancel, {}));
  EXPECT_TRUE(is_endangered(RemovalVerdict::kDelete, {}));
  EXPECT_TRUE(is_endangered(RemovalVerdict::kCancel, first));
}

}  // namespace
}  // namespace haul::storage
