// Checks an object by reading it, before a server relies on it in place of a copy.
#pragma once

#include <map>

#include "server/exporter/core/context.h"

namespace haul::exporter {

// The read of a large object outlasts its caller, which then asks again. Such a call waits for the
// running read, or, where tags are reliable, uses a long one that has just ended, and then compares
// the tag.
class ContentChecker {
 public:
  explicit ContentChecker(Context& context) : context_(context) {}

  // As catalog::Archive::check_object().
  void check_object(const upload::VersionKey& key, const storage::ExportRecord& object,
                    const catalog::ProgressObserver& observer, const Callback<>& callback);

 private:
  struct Read {
    TimePoint start_time;
    TimePoint expiry_time = kNever;  // Until it ends.
    std::vector<Callback<>> waiting_callbacks;
    std::vector<catalog::ProgressObserver> observers;
    std::optional<std::uint64_t> checked_size;
  };

  void start_check(const upload::VersionKey& key, const storage::ExportRecord& object,
                   const catalog::ProgressObserver& observer, const Callback<>& callback);
  void report_progress(const std::string& object_key, std::uint64_t checked_size);
  void finish_read(const std::string& object_key, const Expected<>& result);

  Context& context_;
  std::map<std::string, Read> reads_;  // By the object's key.
};

}  // namespace haul::exporter
