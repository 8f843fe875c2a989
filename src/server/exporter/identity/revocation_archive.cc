#include "server/exporter/identity/revocation_archive.h"

#include <absl/strings/ascii.h>

#include "server/exporter/core/operation.h"

namespace haul::exporter {
namespace {

// As tls::kMaxCredentialFileSize.
constexpr std::size_t kMaxRevocationListSize = 64 * kMebibyte;

std::string make_revocation_key(Bytes list) {
  return fmt::format("{}{}", kRevocationDirectory, to_hex(compute_sha256(list)));
}

// Other programs may leave files in a directory.
bool is_revocation_key(std::string_view key) {
  const std::string_view name = key.substr(kRevocationDirectory.size());
  return name.size() == 2 * sizeof(Sha256Digest) && std::ranges::all_of(name, absl::ascii_isxdigit);
}

class RevocationPass final : public Operation<> {
 public:
  RevocationPass(Context& context, const RevocationStore::Hooks& hooks,
                 std::function<void()> handle_read_end, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        hooks_(hooks),
        handle_read_end_(std::move(handle_read_end)) {}

  void start() { list_keys(""); }

 private:
  [[nodiscard]] std::map<std::string, std::string> list_own_objects() const {
    std::map<std::string, std::string> objects;
    for (const std::string& list : hooks_.list_own_lists())
      objects[make_revocation_key(to_bytes(list))] = list;
    return objects;
  }

  void list_keys(const std::string& after) {
    context_.target->list_objects(
        std::string(kRevocationDirectory), after, bind_success_step([this](const KeyPage& page) {
          std::ranges::copy_if(page.keys, std::inserter(keys_, keys_.end()), is_revocation_key);
          if (page.is_truncated) return list_keys(page.keys.back());
          unread_keys_ = keys_;
          for (const auto& [key, list] : list_own_objects()) unread_keys_.erase(key);
          read_next_list();
        }));
  }

  void read_next_list() {
    if (unread_keys_.empty()) {
      if (!read_error_) handle_read_end_();
      return write_next_list();
    }
    const std::string key = unread_keys_.extract(unread_keys_.begin()).value();
    context_.target->get_object(key, 0, kMaxRevocationListSize,
                                bind_step([this, key](const Expected<ObjectRange>& range) {
                                  merge_object(key, range);
                                  read_next_list();
                                }));
  }

  // A failure delays no other list. A list that is gone has a successor, which the next pass finds.
  void merge_object(const std::string& key, const Expected<ObjectRange>& range) {
    if (range && make_revocation_key(range->bytes.view) == key) {
      if (hooks_.merge_list(std::string(to_string_view(range->bytes.view))))
        merged_keys_.insert(key);
    } else if (range || range.error().cause == ErrorCause::kDamaged) {
      read_error_ = {ErrorCause::kDamaged,
                     fmt::format("{} is damaged; install the newest crl.pem, and delete it", key)};
    } else {
      read_error_ = range.error();
    }
  }

  void write_next_list() {
    if (!context_.archive.is_writable()) return finish_pass();
    const auto own_objects = list_own_objects();
    for (const auto& [key, list] : own_objects) {
      if (!keys_.insert(key).second) continue;
      return context_.target->put_object({key, "", "application/x-pem-file"},
                                         Payload::create({list.begin(), list.end()}),
                                         bind_success_step([this] { write_next_list(); }));
    }
    std::erase_if(merged_keys_, [&](const std::string& key) { return own_objects.contains(key); });
    delete_next_list();
  }

  // The archive has the own lists, which cover these. One that a lock keeps does no harm.
  void delete_next_list() {
    if (merged_keys_.empty()) return finish_pass();
    context_.target->delete_small_object(
        merged_keys_.extract(merged_keys_.begin()).value(),
        bind_step([this](const Expected<>&) { delete_next_list(); }));
  }

  void finish_pass() { finish(read_error_ ? make_unexpected(*read_error_) : Expected<>()); }

  Context& context_;
  const RevocationStore::Hooks& hooks_;
  std::function<void()> handle_read_end_;
  std::set<std::string> keys_;
  std::set<std::string> unread_keys_;
  std::set<std::string> merged_keys_;
  std::optional<Error> read_error_;
};

}  // namespace

RevocationArchive::RevocationArchive(Context& context)
    : context_(context),
      needs_lists_(context.store.is_empty() && !context.coordinator.get_cluster_id()) {}

bool RevocationArchive::is_first_read_pending() const {
  return !has_read_lists_ && (needs_lists_ || context_.archive.is_rebuilding());
}

TimePoint RevocationArchive::get_next_deadline() const {
  if (!hooks_ || context_.archive.get_phase() == ArchivePhase::kUnchecked) return kNever;
  return is_pass_due_ || archive_state_ != get_archive_state() ? timer_.time : kNever;
}

void RevocationArchive::process(TimePoint now) {
  needs_lists_ |= context_.archive.is_rebuilding();
  if (now < get_next_deadline()) return;
  timer_.time = kNever;
  is_pass_due_ = false;
  archive_state_ = get_archive_state();
  start_operation<RevocationPass>(
      context_, *hooks_, [this] { has_read_lists_ = true; },
      context_.defer_callback([this](const Expected<>& result) {
        timer_.time = TimePoint{};
        if (result) return timer_.record_success();
        is_pass_due_ = true;
        timer_.record_failure("copying the revocation lists", result.error(),
                              context_.jobs.get_time());
      }));
}

}  // namespace haul::exporter
