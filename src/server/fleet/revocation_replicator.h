// Brings every revocation to every server, without trusting any one peer. See
// journal/signed-revocations.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "server/fleet/document_replicator.h"
#include "transport/tls/credentials.h"

namespace haul::fleet {

// Of what one server offers: its lists, and its serial numbers that they do not cover.
inline constexpr std::size_t kMaxRevocationOfferSize = 2 * tls::kMaxCredentialFileSize;

// A server revokes a serial number for good if a list that it can verify has it, if its own disk
// has it, or if two peers have revoked it. See also resume_upgrade().
//
// Sans-I/O. The arguments of the constructor must outlive it, and no callback may run after its
// destruction.
class RevocationReplicator final : public Task {
 public:
  using ListParser =
      std::function<Expected<std::vector<tls::RevocationList>>(const std::string& pem)>;

  RevocationReplicator(std::string server_name, DocumentStore& store, DocumentReplicator& documents,
                       RandomSource& random);

  // For a disk of a release that replicated unsigned serial numbers; call it before set_peers().
  // That release would have delivered those of any one peer, so they apply until this disk has
  // merged the offer of every peer once.
  void resume_upgrade();
  // From this server's ca.pem and crl.pem.
  void set_local_lists(ListParser parse_lists, const std::string& pem);
  // Returns false, without an effect, unless a trusted authority has signed it.
  bool merge_signed_list(const std::string& pem);
  [[nodiscard]] std::vector<std::string> list_signed_lists() const;
  // Rises with each change of those lists, or of the trusted authorities.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  void set_peers(std::vector<std::string> peers);
  [[nodiscard]] DocumentReply handle_request(const RevocationRequest& request);

  // Later passes true if `server` has answered, has the same suspensions, and has no revocation
  // that this server must still fetch or decide.
  void compare_access(const std::string& server, std::function<void(bool is_confirmed)> callback);

  // Equal on two servers if they have the same suspensions and revocations.
  [[nodiscard]] std::uint64_t get_access_digest() const {
    return store_.get_table().get_access_digest() ^ digest_;
  }

  [[nodiscard]] const std::set<std::string>& get_serials() const { return serials_; }
  // Those that no list of a trusted authority covers.
  [[nodiscard]] const std::vector<std::string>& get_unsigned_serials() const {
    return unsigned_serials_;
  }
  // True once this server has the revocations of a majority, of which it may be a part.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_ && !is_awaiting_archive(); }
  // Only the archive may have a revocation. It also ends with the offer of a peer that does not
  // wait.
  void set_awaiting_archive(bool is_awaiting) { is_awaiting_archive_ = is_awaiting; }
  // The same for a disk that may be a backup. No offer ends it, since the peers' may be too.
  void set_restoring(bool is_restoring) { is_restoring_ = is_restoring; }
  [[nodiscard]] bool is_awaiting_archive() const { return is_awaiting_archive_ || is_restoring_; }
  // Its disk may be a backup, and it has not read the archive's lists. This stops no truck, since a
  // reboot looks the same. It also ends with the offer of a peer for which it is false.
  void set_may_lack_lists(bool may_lack_lists) { may_lack_lists_ = may_lack_lists; }
  [[nodiscard]] bool may_lack_lists() const { return may_lack_lists_; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct Peer {
    bool has_answered = false;
    std::optional<std::uint64_t> merged_digest;  // Of the last offer that this server has merged.
    std::set<std::string> claimed_serials;       // In that offer, and not revoked here.
    bool is_fetching = false;
  };

  void request_digest(const std::string& server, bool is_announcement,
                      std::function<void(const DocumentReply*, bool is_merged)> callback);
  // Returns true if the offer with `digest` is merged, and fetches it otherwise.
  bool handle_digest(const std::string& server, std::uint64_t digest);
  void push_lists(const std::string& server);
  void fetch_offer(const std::string& server, std::uint64_t digest,
                   const std::shared_ptr<Buffer>& received);
  void merge_offer(const std::string& server, std::uint64_t digest, Bytes encoded);
  void merge_list(tls::RevocationList list);
  void revoke_serials(const std::set<std::string>& serials);
  // Every peer learns of a local change, and of one on a voter.
  void publish_offer(bool is_local_change);
  void update_progress();
  void finish_upgrade();
  [[nodiscard]] bool is_decided(const std::string& server) const;

  std::string server_name_;
  DocumentStore& store_;
  DocumentReplicator& documents_;
  RandomSource& random_;
  ListParser parse_lists_;
  std::optional<std::map<std::string, Peer>> peers_;
  std::map<std::string, std::uint64_t> pushed_digests_;  // By server; see push_lists().
  std::set<std::string> serials_;
  // Verified. None is a subset of another from the same authority.
  std::vector<tls::RevocationList> lists_;
  std::vector<std::string> unsigned_serials_;
  Buffer offer_;
  std::uint64_t digest_ = 0;  // Of offer_; 0 if it is empty.
  std::uint64_t change_count_ = 0;
  bool is_caught_up_ = false;
  bool is_awaiting_archive_ = false;
  bool is_restoring_ = false;
  bool may_lack_lists_ = false;
  bool is_upgrading_ = false;
  TimePoint next_poll_time_;
};

}  // namespace haul::fleet
