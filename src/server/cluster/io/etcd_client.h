// A blocking client of etcd's v3 JSON gateway.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"

namespace haul::cluster_runtime {

struct EtcdConfig {
  std::vector<std::string> endpoints;  // Such as "https://192.0.2.1:2379"; tried in turn.
  std::string key_prefix = "/haul";
  // PEM files for https endpoints. Empty: the system's authorities, and no client certificate.
  std::string authority_file;
  std::string certificate_file;
  std::string key_file;
  // For etcd's authentication; its gateway ignores the name in a client certificate.
  std::string user;
  std::string password_file;  // Read at each authentication, so the password may change.

  bool operator==(const EtcdConfig&) const = default;
};

struct EtcdEntry {
  std::string key;  // Without the key prefix.
  std::string value;
  std::int64_t revision = 0;  // Of the last change.
  std::int64_t creation_revision = 0;
};

// Keys are relative to config.key_prefix, and reads are linearizable. A refused user is
// kPermissionDenied, a disabled gateway kInvalidArgument, a NOSPACE alarm kNoSpace, and any other
// failure kUnavailable, after which a write may have been applied. Not thread-safe.
class EtcdClient {
 public:
  using LeaseId = std::int64_t;

  explicit EtcdClient(EtcdConfig config);

  // The entries whose keys start with `prefix`.
  Expected<std::vector<EtcdEntry>> read_entries(const std::string& prefix);
  // 0 if `key` is absent.
  Expected<std::int64_t> read_revision(const std::string& key);
  Expected<> write_entry(const std::string& key, const std::string& value, LeaseId lease);
  // Returns false if the key's revision is not `revision`; 0 stands for an absent key.
  Expected<bool> replace_entry(const std::string& key, const std::string& value,
                               std::int64_t revision);
  Expected<LeaseId> grant_lease(Duration lifetime);
  // Returns false if the lease has expired.
  Expected<bool> renew_lease(LeaseId lease);

 private:
  class Connection;
  [[nodiscard]] std::string encode_key(const std::string& key) const;

  std::string key_prefix_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace haul::cluster_runtime
