#include "truck/agent/state/state_journal.h"

#include <spdlog/spdlog.h>

#include "base/tagged_codec.h"
#include "truck/agent/state/format1_state.h"

namespace haul::agent {
namespace {

constexpr std::uint32_t kFormatVersion = 3;
constexpr std::uint32_t kMinFormatVersion = 2;
constexpr std::uint64_t kMinJournalCapacity = 256 * kKibibyte;
constexpr std::size_t kSpareIndex = 2;
// A frame is the SHA-256 of its payload, the payload's 64-bit size, the payload, and padding.
constexpr std::size_t kFrameHeaderSize = sizeof(Sha256Digest) + sizeof(std::uint64_t);

struct FramePayload {
  std::uint32_t format_version = 0;
  std::uint64_t generation = 0;
  std::uint64_t sequence = 0;
  Buffer update;

  HAUL_FIELDS(format_version, generation, sequence, update)
};

struct JournalCopy {
  AgentState state;
  std::uint64_t sequence = 0;  // 0 if it has no intact snapshot.
};

std::string get_journal_name(std::size_t index) { return fmt::format("journal.{}", index); }

std::uint64_t round_up_to_block(std::uint64_t size) {
  return (size + kDiskBlockSize - 1) / kDiskBlockSize * kDiskBlockSize;
}

// Zeros at an address that File accepts.
class Blocks {
 public:
  explicit Blocks(std::uint64_t size) : blocks_(round_up_to_block(size) / kDiskBlockSize) {}
  MutableBytes get_bytes() {
    return {reinterpret_cast<std::uint8_t*>(blocks_.data()), blocks_.size() * kDiskBlockSize};
  }

 private:
  struct alignas(kDiskBlockSize) Block : std::array<std::uint8_t, kDiskBlockSize> {};
  std::vector<Block> blocks_;
};

Expected<> write_frame(File& file, std::uint64_t offset, Bytes frame) {
  Blocks blocks(frame.size());
  std::ranges::copy(frame, blocks.get_bytes().begin());
  return file.write(offset, blocks.get_bytes());
}

// Advances `offset` past the frame.
std::optional<FramePayload> read_frame(File& file, std::uint64_t& offset) {
  Blocks blocks(kDiskBlockSize);
  MutableBytes frame = blocks.get_bytes();
  if (!file.read(offset, frame)) return std::nullopt;
  const auto size = load_big_endian<std::uint64_t>(&frame[sizeof(Sha256Digest)]);
  if (size > file.get_size().value_or(0)) return std::nullopt;
  blocks = Blocks(kFrameHeaderSize + size);
  frame = blocks.get_bytes();
  if (!file.read(offset, frame)) return std::nullopt;
  const Bytes payload = Bytes(frame).subspan(kFrameHeaderSize, size);
  if (!std::ranges::equal(compute_sha256(payload), Bytes(frame).first(sizeof(Sha256Digest)))) {
    return std::nullopt;
  }
  offset += frame.size();
  return decode_tagged<FramePayload>(payload);
}

void apply_update(AgentState& state, const StateUpdate& update) {
  state.truck = update.truck;
  if (update.documents) state.documents = *update.documents;
  if (update.requests) state.requests = *update.requests;
  for (const FileRecord& record : update.records) state.records[record.number] = record;
  for (const std::uint64_t number : update.erased_records) state.records.erase(number);
  for (const control::Submission& submission : update.submissions)
    state.submissions[submission.path] = submission;
  for (const std::string& path : update.erased_submissions) state.submissions.erase(path);
  for (const CopyCoverage& coverage : update.copy_coverages)
    state.copy_coverages[coverage.log_name] = coverage;
  for (const std::string& name : update.erased_copy_coverages) state.copy_coverages.erase(name);
  for (const FirstObservation& observation : update.first_observations) {
    state.first_observations[observation.path] = observation;
  }
  for (const std::string& path : update.erased_first_observations) {
    state.first_observations.erase(path);
  }
}

Expected<JournalCopy> read_copy(File& file, const std::string& name) {
  JournalCopy copy;
  std::optional<std::uint64_t> generation;
  for (std::uint64_t offset = 0; const auto payload = read_frame(file, offset);) {
    if (payload->generation != generation.value_or(payload->generation)) break;
    if (payload->format_version < kMinFormatVersion || payload->format_version > kFormatVersion) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the state file {} has format_version={}; this release reads {}", name,
                        payload->format_version, kFormatVersion);
    }
    const auto update = decode_tagged<StateUpdate>(Bytes(payload->update));
    if (!update) break;
    apply_update(copy.state, *update);
    generation = payload->generation;
    copy.sequence = payload->sequence;
  }
  return copy;
}

}  // namespace

Expected<AgentState> StateJournal::load_state() {
  AgentState state;
  bool has_file = false;
  for (std::size_t index = 0; index <= kSpareIndex; ++index) {
    const auto file = file_system_.open_file(get_journal_name(index));
    if (!file) continue;
    has_file |= (*file)->get_size() != 0U;
    Expected<JournalCopy> copy = read_copy(**file, get_journal_name(index));
    HAUL_TRY(copy);
    has_spare_ = index == kSpareIndex && copy->sequence >= std::max<std::uint64_t>(sequence_, 1);
    if (copy->sequence <= sequence_) continue;
    // The first snapshot overwrites the other copy, and a killed agent may not have synced this
    // one.
    std::ignore = (*file)->sync();
    state = std::move(copy->state);
    sequence_ = copy->sequence;
    if (index != kSpareIndex) newest_index_ = index;
  }
  const std::optional<TruckState> format1_state = read_format1_state(file_system_);
  has_format1_files_ = format1_state.has_value();
  if (sequence_ == 0 && format1_state) {
    state.truck = *format1_state;
  } else if (sequence_ == 0 && has_file) {
    spdlog::warn("ignoring the damaged state; uploads restart and link usage counts from 0");
  }
  return state;
}

Expected<> StateJournal::write_snapshot(const StateUpdate& state, std::uint64_t generation) {
  generation_ = generation;
  capacity_ = 0;
  const Buffer frame = encode_frame(state);
  const std::uint64_t capacity = std::max(kMinJournalCapacity, 2 * frame.size());
  // A full disk may have no space for it, and must not stop the writes.
  if (!has_spare_) {
    has_spare_ = file_system_.create_file(get_journal_name(kSpareIndex))
                     .and_then([&](const auto& file) { return write_frame(*file, 0, frame); })
                     .has_value();
  }
  for (const std::size_t index : {1 - newest_index_, newest_index_}) {
    HAUL_TRY(overwrite_copy(index, frame, capacity));
    newest_index_ = index;
  }
  has_spare_ = false;
  std::ignore = file_system_.remove_file(get_journal_name(kSpareIndex));
  end_offset_ = frame.size();
  capacity_ = capacity;
  if (std::exchange(has_format1_files_, false)) remove_format1_state(file_system_);
  return {};
}

Expected<> StateJournal::append_update(const StateUpdate& update) {
  const std::uint64_t capacity = std::exchange(capacity_, 0);
  const Buffer frame = encode_frame(update);
  for (const std::shared_ptr<File>& file : files_) HAUL_TRY(write_frame(*file, end_offset_, frame));
  // The other copy serves only if this one is damaged later.
  HAUL_TRY(files_[newest_index_]->sync());
  end_offset_ += frame.size();
  capacity_ = capacity;
  return {};
}

Buffer StateJournal::encode_frame(const StateUpdate& update) {
  const Buffer payload =
      encode_tagged(FramePayload{kFormatVersion, generation_, ++sequence_, encode_tagged(update)});
  Buffer frame(round_up_to_block(kFrameHeaderSize + payload.size()));
  std::ranges::copy(compute_sha256(payload), frame.begin());
  store_big_endian<std::uint64_t>(&frame[sizeof(Sha256Digest)], payload.size());
  std::ranges::copy(payload, frame.begin() + kFrameHeaderSize);
  return frame;
}

Expected<> StateJournal::overwrite_copy(std::size_t index, Bytes frame, std::uint64_t capacity) {
  auto file = file_system_.open_file(get_journal_name(index));
  if (!file && file.error().cause == ErrorCause::kNotFound) {
    files_[index].reset();
    file = file_system_.create_file(get_journal_name(index));
  }
  HAUL_TRY(file);
  if (!files_[index]) HAUL_TRY(file_system_.sync_directory());
  files_[index] = *file;
  HAUL_TRY(write_frame(**file, 0, frame));
  // Allocates the blocks of later updates. Without them the journal works until the disk is full.
  const std::uint64_t size = round_up_to_block((*file)->get_size().value_or(capacity));
  if (size < capacity) std::ignore = (*file)->write(size, Blocks(capacity - size).get_bytes());
  return (*file)->sync();
}

}  // namespace haul::agent
