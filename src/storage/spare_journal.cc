#include "storage/spare_journal.h"

#include "storage/file_names.h"
#include "storage/frame.h"

namespace haul::storage {
namespace {

constexpr std::uint64_t kMaxSize = 2 * kMebibyte;
constexpr std::uint64_t kGrowthFactor = 4;
constexpr Duration kRetryInterval = 5s;

}  // namespace

void SpareJournal::prepare_file(const AppendFile& current, std::uint64_t max_size,
                                std::uint64_t& next_file_number) {
  if (file_ || is_preparing_ || !current.is_preallocation_due() || jobs_.get_time() < retry_time_) {
    return;
  }
  is_preparing_ = true;
  is_discarded_ = false;
  const auto file = std::make_shared<AppendFile>(file_system_, kJournalPrefix, next_file_number++);
  const std::uint64_t size =
      round_up(std::min({kGrowthFactor * current.get_size(), kMaxSize, max_size}));
  jobs_.submit([file, size] { return file->preallocate(size); },
               [this, file](const Expected<>& result) {
                 is_preparing_ = false;
                 if (!result) {
                   retry_time_ = jobs_.get_time() + kRetryInterval;
                 } else if (is_discarded_) {
                   remove_file(file->get_number());
                 } else {
                   file_ = file;
                 }
               });
}

void SpareJournal::discard_file() {
  is_discarded_ = true;
  if (const auto file = take_file()) remove_file(file->get_number());
}

// A file that stays holds no record, and the next start adopts it.
void SpareJournal::remove_file(std::uint64_t number) {
  jobs_.submit(
      [&file_system = file_system_, name = make_file_name(kJournalPrefix, number)] {
        return file_system.remove_file(name);
      },
      [](const Expected<>&) {});
}

}  // namespace haul::storage
