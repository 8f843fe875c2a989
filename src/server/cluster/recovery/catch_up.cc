#include "server/cluster/recovery/catch_up.h"

#include "base/backoff.h"

namespace haul::cluster {
namespace {

constexpr ExponentialBackoff kRefusalBackoff{.first_delay = 10ms, .max_delay = 480ms};
constexpr Duration kRepeatDelay = 250ms;
// Beyond its regular merge, one turn of anti-entropy starts this many for missed writes.
constexpr std::size_t kMaxExtraMergeCount = 8;
// Frames announce only the streams that are being written. The cursors of the others come with the
// first few merges after the archive check, and again after this many.
constexpr std::size_t kManifestCursorMergeInterval = 256;
// With more unknown digests, a scan costs less than the reads of their records.
constexpr std::size_t kMaxSelectedDigestCount = 4096;
// What one pass may take before the server stops vouching for its copies.
constexpr Duration kMaxPassTime = 2s;

}  // namespace

// One pass over one peer's changes, a page at a time.
class CatchUp::MergeOperation final : public Operation {
 public:
  MergeOperation(CatchUp& owner, ServerId peer)
      : Operation(owner.context_), owner_(owner), peer_(peer) {}

  void send_requests() override {
    // A new pass has its own id, so no reply from the previous pass can reach it.
    if (std::exchange(has_started_, true)) return start_next_pass();
    had_fence_ = owner_.state_.has_fence();
    request_.cursor = owner_.metadata_.get_cursor(peer_);
    request_.needs_manifest_cursors = owner_.is_cursor_merge_due();
    request_.accepts_digests = !owner_.state_.needs_merge(peer_);
    request_page();
  }

  void resend_request(ServerId peer) override {
    if (peer == peer_ && is_awaited_) request_page();
  }

  void handle_reply(ServerId sender, MessageBody& body) override {
    auto* reply = std::get_if<ChangesReply>(&body);
    if (reply == nullptr || sender != peer_ || !is_awaited_ || reply->after != request_.after)
      return;
    // A selection completes only the digests from which it was made.
    if (reply->form != ChangesForm::kPage && reply->form != get_expected_form()) return;
    is_awaited_ = false;
    if (reply->is_refused) return start_timer(kRefusalBackoff.get_delay(refusal_count_++));
    for (const catalog::ManifestCursor& cursor : reply->manifest_cursors) {
      owner_.manifest_cursors_.adopt_cursor(cursor);
    }
    if (!request_.after && reply->form != ChangesForm::kSelection) {
      source_ = std::move(reply->source);
    } else if (reply->source.incarnation != source_.incarnation) {
      return start_next_pass();
    }
    if (reply->form == ChangesForm::kDigests) return select_changes(reply->digests);
    request_.accepts_digests = false;
    request_.selected_digests.clear();
    request_.after = std::move(reply->next);
    change_count_ += reply->changes.size();
    owner_.merger_.merge_changes(std::move(reply->changes),
                                 [&context = context_, id = get_id()](const Expected<>& result) {
                                   if (auto* operation = context.find_operation<MergeOperation>(id))
                                     operation->finish_page(result);
                                 });
  }

  void handle_timeout() override { is_at_end_ ? start_next_pass() : request_page(); }

 private:
  [[nodiscard]] ChangesForm get_expected_form() const {
    if (!request_.accepts_digests) return ChangesForm::kPage;
    return request_.selected_digests.empty() ? ChangesForm::kDigests : ChangesForm::kSelection;
  }

  void select_changes(const std::vector<ChangeDigest>& digests) {
    change_count_ += digests.size();
    request_.selected_digests = owner_.merger_.select_unknown_digests(digests);
    if (request_.selected_digests.empty()) return finish_page({});
    if (request_.selected_digests.size() > kMaxSelectedDigestCount) {
      request_.accepts_digests = false;
      request_.selected_digests.clear();
    }
    request_page();
  }

  void request_page() {
    if (!request_.after && change_count_ == 0) start_time_ = context_.now;
    is_awaited_ = true;
    context_.send_message(peer_, get_id(), request_);
  }

  void finish_page(const Expected<>& result) {
    has_failed_ |= !result;
    // A full disk still merges the tombstones and exports of later pages, which free space.
    if (request_.after && (result || result.error().cause == ErrorCause::kNoSpace)) {
      return request_page();
    }
    is_at_end_ = true;
    if (!has_failed_) {
      owner_.peers_.at(peer_).merge_time = start_time_;
      if (!source_.is_uninitialized && !source_.may_lack_history && !source_.needs_archive_check)
        owner_.peers_.at(peer_).checked_merge_time = start_time_;
      owner_.metadata_.set_cursor(peer_, {source_.incarnation, source_.change_sequence},
                                  change_count_);
      if (had_fence_ != owner_.state_.has_fence()) return start_next_pass();
      if (owner_.state_.needs_merge(peer_)) recheck_incarnations();
      owner_.state_.note_merge(peer_, std::move(source_));
      context_.recovery.update_pending_check(owner_.state_, context_.has_cluster_archive(),
                                             context_.now);
    }
    if (owner_.state_.needs_merge(peer_)) return start_timer(kRepeatDelay);
    end_merge();
  }

  // A replica may have lost an acknowledgement, and recovered from this peer under an earlier map.
  // This server must then not complete that commit by naming the lost incarnation.
  void recheck_incarnations() {
    for (const auto& [server, incarnation] : source_.incarnations) {
      if (server != context_.self && incarnation != context_.get_incarnation(server)) {
        context_.links.use_link(server).recheck_incarnation(context_.now);
      }
    }
  }

  void start_next_pass() {
    end_merge();
    if (owner_.state_.needs_merge(peer_)) owner_.start_merge(peer_);
  }

  void end_merge() {
    owner_.merging_peers_.erase(peer_);
    finish();
  }

  CatchUp& owner_;
  const ServerId peer_;
  ChangesRequest request_;
  SourceStatus source_;
  TimePoint start_time_;
  std::size_t change_count_ = 0;
  std::uint32_t refusal_count_ = 0;
  bool has_started_ = false;
  bool had_fence_ = false;  // At the start.
  bool is_awaited_ = false;
  bool is_at_end_ = false;
  bool has_failed_ = false;  // Some change of this pass is not merged.
};

void CatchUp::handle_map_change() {
  peers_.clear();
  for (const ServerId peer : state_.list_peers()) {
    peers_[peer].is_replica = context_.placement->find_server(peer)->is_member();
    if (state_.needs_merge(peer)) start_merge(peer);
  }
}

void CatchUp::start_due_merges() {
  if (context_.now < next_turn_time_ || peers_.empty()) return;
  next_turn_time_ = context_.now + context_.config.anti_entropy_interval;
  turn_ = turn_ ? *turn_ + 1 : context_.random.draw_u32();
  start_merge(
      std::next(peers_.begin(), static_cast<std::ptrdiff_t>(*turn_ % peers_.size()))->first);
  std::size_t extra_count = 0;
  for (const auto& [id, peer] : peers_) {
    if (extra_count < kMaxExtraMergeCount && peer.merge_time < missed_write_time_) {
      extra_count += start_merge(id) ? 1 : 0;
    }
  }
}

bool CatchUp::has_merged_recently(TimePoint now) const {
  const Duration cycle_time = context_.config.anti_entropy_interval * std::ssize(peers_) * 5 / 4;
  const TimePoint earliest_time = std::max(missed_write_time_, now - cycle_time - kMaxPassTime);
  return std::ranges::all_of(peers_, [&](const auto& entry) {
    return !entry.second.is_replica ||
           (entry.second.merge_time >= earliest_time && !context_.is_silent(entry.first));
  });
}

catalog::OwnPartitions CatchUp::list_first_partitions(TimePoint time) const {
  catalog::OwnPartitions own{context_.placement->get_map().partition_count};
  const auto is_merged = [&](ServerId server) {
    const auto peer = peers_.find(server);
    return peer != peers_.end() && peer->second.checked_merge_time >= time;
  };
  for (const PartitionIndex partition : state_.get_own_partitions()) {
    const ServerList& servers = context_.placement->get_partitions()[partition].servers;
    if (servers.front() != context_.self) continue;
    // This disk and one other that is checked have every commit. See models/checkpoint.m.
    if (state_.is_current(partition) &&
        (servers.size() == 1 || std::ranges::any_of(servers, is_merged))) {
      own.merged_partitions.push_back(partition);
    } else {
      own.has_unmerged_partition = true;
    }
  }
  return own;
}

bool CatchUp::is_cursor_merge_due() {
  return context_.archive != nullptr && context_.recovery.is_checked() &&
         checked_merge_count_++ % kManifestCursorMergeInterval < kReplicaCount;
}

bool CatchUp::start_merge(ServerId peer) {
  if (!merging_peers_.insert(peer).second) return false;
  context_.start_operation(std::make_unique<MergeOperation>(*this, peer));
  return true;
}

}  // namespace haul::cluster
