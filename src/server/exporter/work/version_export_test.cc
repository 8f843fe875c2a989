#include "server/exporter/testing/exporter_fixture.h"

namespace haul::exporter {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

using ExportTest = ExporterFixture;

TEST_F(ExportTest, ExportsAndEvictsEverySize) {
  for (const bool checks_checksums : {true, false}) {
    bucket_.checks_checksums = checks_checksums;
    for (const std::size_t size : {0UL, 1UL, kPartSize, kPartSize + 1, 20 * kPartSize}) {
      const TestFile file =
          export_file(make_test_file(fmt::format("{}-{}", size, checks_checksums), size));
      EXPECT_TRUE(has_object(file)) << size;
      EXPECT_EQ(get_record(file).copy.get_stored_size(), 0U);
      EXPECT_TRUE(is_content(read_object(file), file));
    }
  }
  EXPECT_THAT(harness_->scan_records({.set = storage::RecordSet::kUnprocessed}), IsEmpty());
  EXPECT_EQ(exporter_->get_statistics().export_failure_count, 0U);
}

TEST_F(ExportTest, NeedsOneRequestPerSmallFileAndSharesManifests) {
  coordinator_->rank.reset();
  for (int index = 0; index < 200; ++index) save_file(make_test_file(std::to_string(index), 1000));
  coordinator_->rank = 0;
  run_for(5s);
  EXPECT_EQ(exporter_->get_statistics().evicted_upload_count, 200U);
  EXPECT_THAT(data_request_counts_, ElementsAre(std::pair(RequestKind::kPut, 200)));
  EXPECT_LT(bucket_.objects.size(), 220U);
}

TEST_F(ExportTest, OnlyUrgentFilesAreExportedDuringABacklog) {
  const TestFile ordinary = make_test_file("ordinary", 1000);
  const TestFile urgent = make_test_file("urgent", 1000);
  coordinator_->has_backlog = true;
  coordinator_->urgent_keys = {urgent.key};
  save_file(ordinary);
  save_file(urgent);
  run_for(32s);
  EXPECT_FALSE(has_object(ordinary));
  EXPECT_TRUE(has_object(urgent));
  EXPECT_GE(exporter_->get_statistics().unexported_age_seconds, 30);
  coordinator_->has_backlog = false;
  run_for(1s);
  EXPECT_TRUE(has_object(ordinary));
}

TEST_F(ExportTest, ReadsTheSiblingsOnlyToChooseTheKey) {
  config_.evict = false;
  restart_server();
  const TestFile file = export_file(make_test_file("log", 100));
  EXPECT_EQ(coordinator_->sibling_read_count, 1U);
  config_.evict = true;
  restart_server();
  run_for(2h);
  EXPECT_FALSE(has_copy(file));
  EXPECT_EQ(coordinator_->sibling_read_count, 1U);
}

TEST_F(ExportTest, ReplacesAnObjectThatWasAlteredInTransit) {
  bucket_.checks_checksums = false;
  for (const std::size_t size : {kPartSize, 3 * kPartSize}) {
    bool is_armed = true;
    bucket_.alter_payload = [&](Buffer& content) {
      if (content.size() == kPartSize && std::exchange(is_armed, false)) content[5] ^= 1;
    };
    EXPECT_TRUE(has_object(export_file(make_test_file("log", size))));
    EXPECT_FALSE(is_armed);
  }
}

TEST_F(ExportTest, KeepsTheCopyWhileEveryWriteIsAltered) {
  run_for(1s);
  bucket_.checks_checksums = false;
  bucket_.alter_payload = [](Buffer& content) { content[0] ^= 1; };
  const TestFile file = export_file(make_test_file("log", 100));
  EXPECT_TRUE(has_copy(file));
  EXPECT_THAT(get_record(file).state.exports, IsEmpty());
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("SHA-256"));
}

TEST_F(ExportTest, RepeatsOnlyTheRequestsThatFail) {
  SeededRandom random(7);
  select_fault_ = [&](RequestKind kind, const std::string&) {
    RequestFault fault = make_fault(ErrorCause::kOverloaded);
    fault.has_effect = random.draw_bool(0.5);
    return kind != RequestKind::kCheckExternal && random.draw_bool(0.05) ? fault : RequestFault();
  };
  EXPECT_TRUE(has_object(export_file(make_test_file("video", 300 * kPartSize))));
  EXPECT_GT(data_request_counts_[RequestKind::kPutPart], 300U);
  EXPECT_LT(data_request_counts_[RequestKind::kPutPart], 330U);
}

TEST_F(ExportTest, SendsNoPartAgainIfOnlyTheReplyToTheCompletionIsLost) {
  select_fault_ = [this](RequestKind kind, const std::string&) {
    const bool is_lost = kind == RequestKind::kCompleteMultipart && data_request_counts_[kind] == 1;
    return is_lost ? RequestFault{1s, Error{ErrorCause::kTimeout}, true} : RequestFault();
  };
  EXPECT_FALSE(has_copy(export_file(make_test_file("video", 3 * kPartSize))));
  EXPECT_EQ(data_request_counts_[RequestKind::kPutPart], 3U);
}

class SharedPartsTest : public ExporterFixture {
 protected:
  SharedPartsTest() { bucket_.shares_parts = true; }

  // The store aborts old uploads by itself.
  void expect_durable_object(const TestFile& file) {
    for (const auto& [id, key] : bucket_.upload_keys) bucket_.abort_multipart({{key}, id});
    EXPECT_FALSE(has_copy(file));
    ASSERT_TRUE(has_object(file));
    EXPECT_FALSE(bucket_.doomed_tags.contains(bucket_.objects.at(make_content_key(file)).tag));
  }

  // As another server whose completion is interrupted. Returns its open upload.
  MultipartUpload interrupt_completion(const TestFile& file) {
    const std::string key = make_content_key(file);
    const Buffer content(file.content.view.begin(), file.content.view.end());
    MultipartUpload upload{{key, bucket_.head_object(key).value_or(ObjectInfo()).tag},
                           bucket_.start_multipart(key)};
    EXPECT_TRUE(bucket_.put_part(upload, 0, Payload::create(content)));
    bucket_.interrupted_completion_count = 1;
    EXPECT_FALSE(bucket_.complete_multipart(upload, 1));
    return upload;
  }
};

TEST_F(SharedPartsTest, WritesAnObjectOnceWithoutAFault) {
  expect_durable_object(export_file(make_test_file("video", 3 * kPartSize)));
  EXPECT_EQ(data_request_counts_[RequestKind::kPutPart], 3U);
}

TEST_F(SharedPartsTest, ReplacesTheObjectOfAnInterruptedCompletion) {
  for (const std::size_t count : {1, 2, 3}) {
    bucket_.interrupted_completion_count = count;
    const TestFile file = save_file(make_test_file(std::to_string(count), 5 * kPartSize));
    run_for(2min);
    EXPECT_THAT(bucket_.multipart_uploads, IsEmpty());
    expect_durable_object(file);
  }
}

TEST_F(SharedPartsTest, EvictsAlthoughTheStoreRefusesEveryAbort) {
  select_fault_ = [](RequestKind kind, const std::string&) {
    return kind == RequestKind::kAbortMultipart ? make_fault(ErrorCause::kPermissionDenied)
                                                : RequestFault();
  };
  bucket_.interrupted_completion_count = 1;
  const TestFile file = save_file(make_test_file("video", 5 * kPartSize));
  run_for(2min);
  EXPECT_THAT(bucket_.multipart_uploads, SizeIs(1));
  expect_durable_object(file);
}

TEST_F(SharedPartsTest, ReplacesAnUnrecordedObjectWhoseUploadWasAborted) {
  const TestFile file = make_test_file("video", 5 * kPartSize);
  bucket_.abort_multipart(interrupt_completion(file));
  ASSERT_THAT(bucket_.doomed_tags, SizeIs(1));
  expect_durable_object(export_file(file));
}

TEST_F(SharedPartsTest, KeepsAnObjectWhoseRecordHasReachedOnlyThisDisk) {
  config_.evict = false;
  restart_server();
  const TestFile file = save_file(make_test_file("video", 3 * kPartSize));
  const storage::UploadState unexported_state = get_record(file).state;
  ASSERT_THAT(unexported_state.exports, IsEmpty());
  run_for(5s);
  config_.evict = true;
  restart_server();
  coordinator_->quorum_states[file.key] = unexported_state;
  run_for(10min);
  EXPECT_THAT(coordinator_->quorum_states, IsEmpty());
  EXPECT_EQ(data_request_counts_[RequestKind::kPutPart], 3U);
  expect_durable_object(file);
}

TEST_F(SharedPartsTest, ReplacesARecordedObjectThatHasAnOpenUpload) {
  config_.evict = false;
  restart_server();
  const TestFile file = export_file(make_test_file("video", 5 * kPartSize));
  interrupt_completion(file);
  config_.evict = true;
  restart_server();
  run_for(10min);
  expect_durable_object(file);
}

TEST_F(ExportTest, ReplacesAColdOrUnreadableObjectFromItsCopy) {
  for (const bool is_cold : {true, false}) {
    config_.evict = false;
    restart_server();
    const TestFile file = export_file(make_test_file(std::to_string(is_cold), 1000));
    MemoryBucket::Object& object = bucket_.objects.at(make_content_key(file));
    object.is_cold = is_cold;
    select_fault_ = [&, tag = object.tag](RequestKind kind, const std::string& key) {
      const bool fails =
          !is_cold && kind == RequestKind::kGet && key == object.header.key && object.tag == tag;
      return fails ? make_fault(ErrorCause::kUnavailable) : RequestFault();
    };
    config_.evict = true;
    restart_server();
    run_for(10min);
    EXPECT_FALSE(has_copy(file)) << is_cold;
    EXPECT_TRUE(is_content(read_object(file), file)) << is_cold;
    select_fault_ = nullptr;
  }
}

TEST_F(ExportTest, AbortsAMultipartUploadThatIsRefused) {
  select_fault_ = [](RequestKind kind, const std::string&) {
    return kind == RequestKind::kPutPart ? make_fault(ErrorCause::kPermissionDenied)
                                         : RequestFault();
  };
  save_file(make_test_file("video", 9 * kPartSize));
  ASSERT_TRUE(
      harness_->run_until([&] { return exporter_->get_statistics().export_failure_count; }));
  EXPECT_THAT(bucket_.multipart_uploads, IsEmpty());
}

TEST_F(ExportTest, HoldsNoMorePartsThanTheBudget) {
  select_fault_ = [](RequestKind kind, const std::string&) {
    return RequestFault{kind == RequestKind::kPutPart ? 1h : 0h};
  };
  for (int index = 0; index < 12; ++index) {
    export_file(make_test_file("video", 5 * kPartSize, 1, fmt::format("truck-{}", index)));
  }
  EXPECT_EQ(target_->peak_part_count, config_.concurrency - 1);
  // In these 60 s, three parts are protected, and each of the other four is preempted after 5 s.
  EXPECT_LE(data_request_counts_[RequestKind::kPutPart], 3 + 4 * (60s / 5s));
}

TEST_F(ExportTest, SendsNoStalledPartAgainUnlessAnotherTruckWaits) {
  select_fault_ = [](RequestKind kind, const std::string&) {
    return RequestFault{kind == RequestKind::kPutPart ? 1h : 0h};
  };
  for (int index = 0; index < 12; ++index)
    export_file(make_test_file(std::to_string(index), 5 * kPartSize));
  EXPECT_EQ(data_request_counts_[RequestKind::kPutPart], target_->peak_part_count);
}

TEST_F(ExportTest, LosesNothingAtAPowerLossAfterAnyDelay) {
  for (int index = 0; index < 40; ++index) {
    const TestFile file = save_file(make_test_file(std::to_string(index), 2 * kPartSize));
    run_for(index * 5ms);
    restart_server();
    EXPECT_TRUE(has_copy(file) || has_object(file));
    run_for(5s);
    EXPECT_TRUE(!has_copy(file) && has_object(file));
  }
  EXPECT_THAT(list_data_keys(), SizeIs(40));
}

TEST_F(ExportTest, GivesASecondVersionWithTheSameContentASuffix) {
  const TestFile first = export_file(make_test_file("clip.mp4", 100));
  TestFile second = first;
  second.key.upload_id = {7};
  second.attempt.ordinal = {2};
  export_file(second);
  EXPECT_TRUE(has_object(second, make_attempt_key(second)));
  EXPECT_TRUE(remove_file(second));
  EXPECT_THAT(list_data_keys(), ElementsAre(make_content_key(first)));
}

TEST_F(ExportTest, ExportsACompletedUploadAgainEvenIfItsPrefixHadEveryByte) {
  const TestFile file = make_test_file("clip.mp4", 1000);
  harness_->upload_prefix(file, 1000);
  run_for(50s);
  EXPECT_THAT(list_data_keys(), IsEmpty());
  run_for(20s);
  EXPECT_THAT(list_data_keys(), ElementsAre(HasSubstr(".mp4.1000-of-1000.1.")));
  EXPECT_FALSE(has_copy(file));
  EXPECT_TRUE(has_object(export_file(file)));
}

TEST_F(ExportTest, EvictsAnIdlePrefixEarlyOnceAnUploadIsRefused) {
  config_.partial_idle_time = 7 * 24h;
  restart_server();
  harness_->get_disk().get_conditions().capacity_bytes = 20'000'000;
  const TestFile abandoned = make_test_file("abandoned", 15'000'000);
  const TestFile refused = make_test_file("refused", 10'000'000, 2, "other");
  harness_->upload_prefix(abandoned, 14'000'000);
  run_for(2h);
  ASSERT_TRUE(has_copy(abandoned));
  ASSERT_FALSE(harness_->upload_file(refused).is_completed);
  run_for(15min);
  EXPECT_TRUE(harness_->upload_file(refused).is_completed);
  EXPECT_TRUE(is_prefix(read_object(abandoned), abandoned, 14'000'000));
}

TEST_F(ExportTest, ExportsAPrefixOnlyAfterItsCommit) {
  coordinator_->max_committed_size = 300;
  const TestFile file = make_test_file("clip.mp4", 1000);
  harness_->upload_prefix(file, 600);
  run_for(10min);
  EXPECT_THAT(list_data_keys(), IsEmpty());
  EXPECT_TRUE(has_copy(file));
  coordinator_->max_committed_size = 600;
  run_for(10min);
  EXPECT_THAT(list_data_keys(), ElementsAre(HasSubstr(".mp4.600-of-1000.1.")));
}

TEST_F(ExportTest, LeavesAnUploadToTheReplicasBeforeIt) {
  coordinator_->rank = 2;
  const TestFile file = save_file(make_test_file("log", 100));
  run_for(239s);
  EXPECT_FALSE(has_object(file));
  run_for(2s);
  EXPECT_TRUE(has_object(file));
}

TEST_F(ExportTest, DoesNotExportAFileThatOtherReplicasHaveRemoved) {
  coordinator_->rank.reset();
  const TestFile file = export_file(make_test_file("log", 100));
  coordinator_->peer_states[file.key] = get_record(file).state.make_tombstone(false);
  coordinator_->rank = 0;
  run_for(1min);
  EXPECT_EQ(data_request_counts_[RequestKind::kPut], 0U);
  EXPECT_FALSE(has_copy(file));
}

TEST_F(ExportTest, CountsNoObjectAsACopyUntilTheTargetIsMounted) {
  select_fault_ = [](RequestKind kind, const std::string&) {
    return kind == RequestKind::kCheckExternal ? make_fault(ErrorCause::kUnavailable)
                                               : RequestFault();
  };
  const TestFile file = export_file(make_test_file("log", 100));
  EXPECT_TRUE(has_copy(file) && has_object(file));
  EXPECT_FALSE(get_record(file).state.exports.at(0).is_copy);
  EXPECT_FALSE(check_object(file));
  EXPECT_THAT(exporter_->get_statistics().eviction_warning, HasSubstr("not evicted"));

  bucket_.objects.clear();
  select_fault_ = nullptr;
  run_for(10s);
  EXPECT_TRUE(!has_copy(file) && has_object(file));
  replace_disk();
  restore_index();
  EXPECT_TRUE(is_content(read_object(file), file));
}

TEST_F(ExportTest, EvictsEarlierExportsOnceEvictionIsTurnedOn) {
  config_.evict = false;
  restart_server();
  const TestFile file = export_file(make_test_file("log", 100));
  EXPECT_TRUE(has_copy(file));
  EXPECT_FALSE(get_record(file).state.exports.at(0).is_copy);
  config_.evict = true;
  restart_server();
  run_for(5s);
  EXPECT_FALSE(has_copy(file));
  EXPECT_TRUE(get_record(file).state.exports.at(0).is_copy);
}

TEST_F(ExportTest, MakesFewRequestsDuringAnOutageAndReportsItsAge) {
  run_for(1s);
  fail_requests("");
  for (int index = 0; index < 3000; ++index) {
    save_file(make_test_file(std::to_string(index), 10, 1, fmt::format("truck-{}", index % 7)));
  }
  data_request_counts_.clear();
  run_for(1min);
  EXPECT_LT(data_request_counts_[RequestKind::kPut], 60U * 40);
  EXPECT_GE(exporter_->get_statistics().unexported_age_seconds, 60U);
  select_fault_ = nullptr;
  run_for(65s);
  EXPECT_EQ(exporter_->get_statistics().evicted_upload_count, 3000U);
  EXPECT_EQ(exporter_->get_statistics().unexported_age_seconds, 0U);
  EXPECT_EQ(exporter_->get_statistics().export_failure, "");
}

TEST_F(ExportTest, RefusedKeysDelayNoOtherFile) {
  fail_requests("truck/refused", ErrorCause::kPermissionDenied);
  for (int index = 0; index < 300; ++index) {
    save_file(make_test_file(fmt::format("refused-{}", index), 10));
  }
  run_for(5min);
  for (const char* truck : {"other", "truck"}) {
    const TestFile file = save_file(make_test_file("valid", 10, 1, truck));
    run_for(300ms);
    EXPECT_TRUE(has_object(file)) << truck;
  }
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("refused-"));
}

TEST_F(ExportTest, StalledWritesDelayNoOtherTruck) {
  select_fault_ = [](RequestKind, const std::string& key) {
    return RequestFault{key.starts_with("truck/") ? 1h : 0h};
  };
  for (int index = 0; index < 200; ++index) {
    save_file(make_test_file(std::to_string(index), index < 30 ? kPartSize : 10));
  }
  for (int index = 200; index < 3500; ++index) save_file(make_test_file(std::to_string(index), 10));
  for (const std::size_t size : {10UL, kPartSize, 3 * kPartSize}) {
    EXPECT_TRUE(has_object(export_file(make_test_file("log", size, 1, "other")))) << size;
  }
}

TEST_F(ExportTest, StalledWritesBelowThePartSizeLeaveAPartForAnotherTruck) {
  select_fault_ = [](RequestKind, const std::string& key) {
    return RequestFault{key.starts_with("truck/") ? 1h : 0h};
  };
  for (const std::uint64_t concurrency : {2, 3}) {
    config_.concurrency = concurrency;
    replace_disk();
    for (int index = 0; index < 20; ++index) {
      export_file(make_test_file(std::to_string(index), kPartSize / 8));
    }
    const TestFile file = make_test_file(std::to_string(concurrency), 3 * kPartSize, 1, "other");
    EXPECT_TRUE(has_object(export_file(file))) << concurrency;
  }
}

TEST_F(ExportTest, StalledWritesThatFillTheMemoryArePreempted) {
  select_fault_ = [](RequestKind kind, const std::string& key) {
    return RequestFault{kind == RequestKind::kPut && key.starts_with("stalled-") ? 1h : 0h};
  };
  for (const auto& [concurrency, truck_count] : {std::pair(8, 7), std::pair(1, 1)}) {
    config_.concurrency = concurrency;
    replace_disk();
    for (int index = 0; index < 3 * truck_count; ++index) {
      save_file(make_test_file(std::to_string(index), kPartSize, 1,
                               fmt::format("stalled-{}", index % truck_count)));
    }
    run_for(1s);
    const TestFile file = save_file(make_test_file(std::to_string(concurrency), kPartSize));
    EXPECT_TRUE(harness_->run_until([&] { return has_object(file); }, 25s)) << concurrency;
  }
}

TEST_F(ExportTest, StalledMultipartUploadsGiveUpTheirSlots) {
  for (const RequestKind stalled_kind :
       {RequestKind::kStartMultipart, RequestKind::kPutPart, RequestKind::kCompleteMultipart}) {
    select_fault_ = [stalled_kind](RequestKind kind, const std::string& key) {
      return RequestFault{kind == stalled_kind && key.starts_with("stalled-") ? 1h : 0h};
    };
    replace_disk();
    // They get 5, 2 and 1 of the 8 slots.
    for (int index = 0; index < 18; ++index) {
      save_file(make_test_file(std::to_string(index), kMebibyte + 1, 1,
                               fmt::format("stalled-{}", index / 6)));
    }
    run_for(1s);
    const TestFile file =
        save_file(make_test_file("video", kMebibyte + 1, static_cast<int>(stalled_kind)));
    EXPECT_TRUE(harness_->run_until([&] { return has_object(file); }, 45s))
        << static_cast<int>(stalled_kind);
  }
}

TEST_F(ExportTest, SlowMultipartUploadsKeepTheirSlots) {
  select_fault_ = [](RequestKind kind, const std::string&) {
    return RequestFault{kind == RequestKind::kPutPart ? 4s : 0s};
  };
  for (int index = 0; index < 10; ++index)
    save_file(make_test_file("video", kMebibyte + 1, 1, fmt::format("truck-{}", index)));
  EXPECT_TRUE(harness_->run_until(
      [&] {
        EXPECT_LE(bucket_.multipart_uploads.size(), config_.concurrency);
        return exporter_->get_statistics().exported_object_count == 10;
      },
      300s));
}

TEST_F(ExportTest, AnArchiveThatAnswersEveryWriteSlowlyGetsEveryFile) {
  select_fault_ = [](RequestKind kind, const std::string& key) {
    return RequestFault{kind == RequestKind::kPut && key.starts_with("slow-") ? 20s : 0s};
  };
  for (const std::uint64_t concurrency : {8, 1}) {
    config_.concurrency = concurrency;
    replace_disk();
    for (int index = 0; index < 30; ++index)
      save_file(make_test_file("log", kPartSize, concurrency, fmt::format("slow-{}", index)));
    // Without preemption, the 30 writes need 100 s and 600 s.
    const auto is_exported = [&] {
      return exporter_->get_statistics().exported_object_count == 30;
    };
    EXPECT_TRUE(harness_->run_until(is_exported, concurrency == 1 ? 1800s : 300s)) << concurrency;
  }
}

TEST_F(ExportTest, AStalledWriteDelaysNoOtherTruckAtTheLowestConcurrency) {
  config_.concurrency = 2;
  restart_server();
  select_fault_ = [](RequestKind, const std::string& key) {
    return RequestFault{key.starts_with("truck/") ? 1h : 0h};
  };
  for (const char* name : {"first", "second"}) export_file(make_test_file(name, kPartSize));
  EXPECT_TRUE(has_object(export_file(make_test_file("log", kPartSize, 1, "other"))));
}

}  // namespace
}  // namespace haul::exporter
