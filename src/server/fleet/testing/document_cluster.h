// Servers with documents and access control, on a simulated network and simulated disks.
#pragma once

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "server/fleet/access_control.h"

namespace haul::fleet {

class DocumentCluster : public testing::Test {
 protected:
  struct Process {
    std::optional<DocumentStore> store;
    std::optional<DocumentReplicator> replicator;
    std::optional<AccessControl> access;
    DocumentStore::Observer handle_change = [](const Document&) {};
  };
  struct Host {
    DocumentTable disk;
    bool is_disk_failing = false;
    bool is_isolated = false;
    std::size_t request_count = 0;  // Sent and received.
    std::int64_t unix_seconds = 1'800'000'000;
    std::shared_ptr<Process> process;
    std::vector<std::string> authorities{"ca"};
    bool is_disk_upgraded = false;
  };

  // Drops `action` if `process` ends first.
  void schedule_action(Duration delay, const std::shared_ptr<Process>& process,
                       std::function<void()> action) {
    events_.emplace(now_ + delay, [weak = std::weak_ptr(process), action = std::move(action)] {
      if (!weak.expired()) action();
    });
  }

  Duration draw_delay() { return 1ms * (1 + random_.draw_below(30)); }

  bool is_delivered(const Host& sender, const Host& recipient) {
    return !sender.is_isolated && !recipient.is_isolated && !random_.draw_bool(loss_probability_);
  }

  void send_request(Host& sender, const std::string& server, const DocumentRequest& request,
                    DocumentReplicator::ReplyCallback callback) {
    const auto finish =
        [pending = std::make_shared<DocumentReplicator::ReplyCallback>(std::move(callback)),
         weak = std::weak_ptr(sender.process)](std::optional<DocumentReply> reply) {
          if (*pending && !weak.expired()) std::exchange(*pending, nullptr)(std::move(reply));
        };
    schedule_action(2s, sender.process, [finish] { finish(std::nullopt); });
    Host& recipient = hosts_.at(server);
    ++sender.request_count;
    if (!is_delivered(sender, recipient)) return;
    ++recipient.request_count;
    const auto respond = [this, &sender, &recipient, finish](const DocumentReply& reply) {
      if (!is_delivered(recipient, sender)) return;
      schedule_action(draw_delay(), sender.process,
                      [finish, decoded = transmit_message(reply)] { finish(decoded); });
    };
    schedule_action(draw_delay(), recipient.process,
                    [&recipient, respond, decoded = transmit_message(request)] {
                      Process& process = *recipient.process;
                      if (const auto* query = std::get_if<RevocationRequest>(&decoded)) {
                        return respond(process.access->get_revocations().handle_request(*query));
                      }
                      process.replicator->handle_request(decoded, respond);
                    });
  }

  template <typename Message>
  Message transmit_message(const Message& message) {
    const Buffer bytes = encode_tagged(message);
    sent_byte_count_ += bytes.size();
    return decode_tagged<Message>(Bytes(bytes)).value();
  }

  void write_buckets(Host& host, const BucketSnapshots& buckets, const ResultCallback& callback) {
    schedule_action(draw_delay(), host.process, [&host, buckets, callback] {
      if (host.is_disk_failing) return callback(make_error(ErrorCause::kIo, "the disk fails"));
      for (const auto& [index, documents] : buckets) {
        for (const DocumentPtr& document : documents) host.disk.merge_document(document).value();
      }
      callback({});
    });
  }

  // Starts or restarts the server, and gives every server the new list of peers.
  Process& start_server(const std::string& name) {
    Host& host = hosts_[name];
    Process& process = *(host.process = std::make_shared<Process>());
    process.store.emplace(host.disk,
                          std::bind_front(&DocumentCluster::write_buckets, this, std::ref(host)),
                          [&process](const Document& document) {
                            process.access->handle_document_change(document);
                            process.handle_change(document);
                          });
    process.replicator.emplace(
        name, *process.store, random_,
        std::bind_front(&DocumentCluster::send_request, this, std::ref(host)),
        [&host] { return host.unix_seconds; });
    process.access.emplace(name, *process.store, *process.replicator, random_, [] {});
    if (host.is_disk_upgraded) process.access->get_revocations().resume_upgrade();
    set_local_lists(name, "", {});
    distribute_map();
    return process;
  }

  // A list is a line with the name of its authority and its serial numbers.
  static std::string format_list(const std::string& authority,
                                 const std::set<std::string>& serials) {
    return serials.empty() ? "" : fmt::format("{} {}\n", authority, fmt::join(serials, " "));
  }

  void set_local_lists(const std::string& name, const std::string& text,
                       std::set<std::string> suspended_trucks) {
    const auto parse_lists = [authorities = hosts_.at(name).authorities](const std::string& lines) {
      std::vector<tls::RevocationList> lists;
      for (const auto line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
        const std::vector<std::string> words = absl::StrSplit(line, ' ');
        lists.push_back({std::string(line) + '\n', {words.begin() + 1, words.end()}});
        const auto authority = std::ranges::find(authorities, words[0]);
        if (authority != authorities.end())
          lists.back().authority = authority - authorities.begin();
      }
      return lists;
    };
    get_process(name).access->set_local_lists(parse_lists, text, std::move(suspended_trucks));
  }

  void install_list(const std::string& name, const std::set<std::string>& serials,
                    const std::string& authority = "ca") {
    set_local_lists(name, format_list(authority, serials), {});
  }

  void distribute_map() {
    for (const auto& [name, host] : hosts_) {
      if (!host.process) continue;
      ServerRoles roles;
      for (const auto& [peer, peer_host] : hosts_) {
        if (peer != name) roles.peers.push_back(peer);
        if (!drained_servers_.contains(peer)) roles.members.insert(peer);
      }
      roles.voters = voters_.value_or(roles.members);
      roles.next_voters = next_voters_;
      roles.handoff_epoch = next_voters_.empty() ? 0 : 2;
      host.process->replicator->set_roles(roles);
      host.process->access->set_peers(roles.peers);
    }
  }

  void start_servers(std::size_t server_count) {
    for (std::size_t index = 0; index < server_count; ++index) hosts_[std::to_string(index)];
    for (const auto& [name, host] : hosts_) start_server(name);
    advance_time(1s);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 5ms) {
      while (!events_.empty() && events_.begin()->first <= now_)
        events_.extract(events_.begin()).mapped()();
      for (const auto& [name, host] : hosts_) {
        if (!host.process) continue;
        host.process->store->process(now_);
        host.process->replicator->process(now_);
        host.process->access->process(now_);
      }
    }
  }

  Process& get_process(const std::string& name) { return *hosts_.at(name).process; }
  const AccessState& get_access(const std::string& name) {
    return get_process(name).access->get_state();
  }

  Expected<> write_document(const std::string& server, const Document& document) {
    std::optional<Expected<>> result;
    get_process(server).replicator->write_documents(
        {document}, [&](const Expected<>& value) { result = value; });
    while (!result) advance_time(5ms);
    return *result;
  }

  [[nodiscard]] bool are_disks_equal() const {
    return std::ranges::all_of(hosts_, [&](const auto& entry) {
      return entry.second.disk.compute_digest() == hosts_.begin()->second.disk.compute_digest();
    });
  }

  SeededRandom random_{1};
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::map<std::string, Host> hosts_;
  std::set<std::string> drained_servers_;
  std::optional<std::set<std::string>> voters_;  // By default, every member.
  std::set<std::string> next_voters_;
  double loss_probability_ = 0;
  std::size_t sent_byte_count_ = 0;
};

}  // namespace haul::fleet
