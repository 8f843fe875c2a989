// A journal record with a valid checksum and arbitrary content, and the queries that decode it.
#include "server/storage/append_file.h"
#include "server/storage/file_names.h"
#include "server/storage/frame.h"
#include "server/storage/store.h"
#include "tools/simulated_disk/simulated_disk.h"

namespace haul::storage {
namespace {

constexpr StoreConfig kConfig{.journal_bytes = 64 * kKibibyte};

void read_records(Store& store, const Expected<ScanPage>& page) {
  if (!page) return;
  for (const UploadRecord& record : page->records) {
    store.read_copy(record.key, 0, [](const Expected<SharedBytes>&) {});
  }
}

void open_with_entries(Bytes entries) {
  SimulatedDisk disk(1);
  SeededRandom random(1);
  TimePoint now{1s};
  const std::uint64_t salt = Store::open(kConfig, disk, random, now, 0).value()->get_store_id();
  Buffer payload = encode(std::uint64_t{2});
  Encoder(payload).write_raw(entries);
  HAUL_CHECK(AppendFile(disk.get_file_system(), kJournalPrefix, 2)
                 .append_and_sync(encode_frame(salt, payload).get_bytes()));

  const auto opened = Store::open(kConfig, disk, random, now, 0);
  if (!opened) return;
  Store& store = **opened;
  for (const RecordSet set : {RecordSet::kAll, RecordSet::kUnprocessed}) {
    store.scan_records({.set = set}, std::bind_front(read_records, std::ref(store)));
  }
  for (int step = 0; step < 20; ++step, now += 10s) {
    disk.process(now);
    store.process(now);
  }
}

}  // namespace
}  // namespace haul::storage

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::storage::open_with_entries({data, size});
  return 0;
}
