// Overwrites, copies and deletes parts of a store's files, then opens the store and reads it. It
// may refuse to open and may have lost uploads, but must return no wrong byte.
#include <algorithm>

#include "base/codec.h"
#include "server/storage/aligned_buffer.h"
#include "tools/simulation/synced_state.h"
#include "tools/simulation/upload_simulation.h"

namespace haul::simulation {
namespace {

struct Damage {
  std::uint8_t kind = 0;
  std::uint8_t file_index = 0;
  std::uint8_t block_index = 0;
  std::uint16_t offset = 0;
  std::uint8_t value = 0;
  HAUL_FIELDS(kind, file_index, block_index, offset, value)
};

// A server that received five files, with a restart among them.
UploadSimulation& get_finished_simulation() {
  // Never destroyed, because OpenSSL's exit handler would run before its destructor.
  static UploadSimulation& simulation = *new UploadSimulation(
      {.workload = {.upload_bytes = 60'000, .paths = {{.uplink = {0.5}, .rtt = 20ms}}},
       .file_count = 5,
       .faults = {{FaultKind::kServerKill, 600ms, 700ms}}});
  static const UploadOutcome outcome = simulation.run().outcome;
  HAUL_CHECK(outcome == UploadOutcome::kCompleted);
  return simulation;
}

void apply_damage(FileSystem& file_system, const Damage& damage) {
  const std::vector<std::string> names = file_system.list_files().value();
  if (names.empty()) return;
  const std::string& name = names[damage.file_index % names.size()];
  if (damage.kind == 255) {
    HAUL_CHECK(file_system.remove_file(name) && file_system.sync_directory());
    return;
  }
  const std::shared_ptr<File> file = file_system.open_file(name).value();
  const std::uint64_t block_count = file->get_size().value() / kDiskBlockSize;
  if (block_count == 0) return;
  storage::AlignedBuffer buffer(kDiskBlockSize);
  const MutableBytes block = buffer.get_bytes();
  std::uint64_t block_index = damage.block_index % block_count;
  HAUL_CHECK(file->read(block_index * kDiskBlockSize, block).has_value());
  const MutableBytes tail = block.subspan(damage.offset % kDiskBlockSize);
  if (damage.kind % 4 < 2) tail[0] ^= damage.value;
  if (damage.kind % 4 == 2) std::ranges::fill(tail, damage.value);
  if (damage.kind % 4 == 3) block_index = damage.value % block_count;  // A misdirected write.
  HAUL_CHECK(file->write(block_index * kDiskBlockSize, block) && file->sync());
}

void recover_store(Decoder input) {
  UploadSimulation& simulation = get_finished_simulation();
  storage::SimulatedDisk disk(1);
  disk.restore_snapshot(*std::as_const(simulation.get_server()).get_disk().take_snapshot());
  Damage damage;
  std::size_t damage_count = 0;
  for (; damage_count < 16 && input.read(damage); ++damage_count) {
    apply_damage(disk.get_file_system(), damage);
  }
  SyncedState state(disk);
  const FileLibrary& files = simulation.get_world().get_files();
  for (const upload::VersionKey& key : files.list_keys()) {
    const SyncedPrefix prefix = state.find_prefix(files, key);
    HAUL_CHECK(!prefix.ends_at_wrong_bytes);
    HAUL_CHECK(damage_count > 0 || prefix.covers({files.find_file(key)->get_seal().size, true}));
  }
}

}  // namespace
}  // namespace haul::simulation

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::simulation::recover_store(haul::Decoder(haul::Bytes(data, size)));
  return 0;
}
