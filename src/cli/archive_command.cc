// haul archive move|verify
#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/text.h"
#include "base/time.h"
#include "cli/admin_options.h"
#include "server/api/archive_protocol.h"

namespace haul::cli {
namespace {

using admin::Client;
using admin::Json;
using Clock = std::chrono::steady_clock;

// The servers may have just started with their new target.
constexpr Duration kStartTimeout = 10s;
// A server may restart during a verification.
constexpr Duration kFailureTimeout = 60s;
constexpr Duration kMinPollInterval = 100ms;
constexpr Duration kMaxPollInterval = 2s;
constexpr Duration kProgressInterval = 5s;

struct ArchiveArguments {
  bool accepts_loss = false;
  bool resumes = false;
  bool is_json = false;
};

Expected<std::string> send_change(Client& client, std::string_view path,
                                  const admin::QueryParameters& parameters) {
  const Clock::time_point deadline = Clock::now() + kStartTimeout;
  while (true) {
    Expected<std::string> response = client.send_request("POST", path, parameters);
    if (response || !response.error().is_temporary() || Clock::now() >= deadline) return response;
    std::this_thread::sleep_for(kMaxPollInterval / 4);
  }
}

std::string get_location(const Json& status) {
  return escape_unprintable(status.at("members").at(0).at("location").get<std::string>());
}

Expected<> run_move(Client& client) {
  return Client::read_json(
      send_change(client, admin::kArchiveMovePath, {}), [](const Json& status) {
        return write_output(fmt::format(
            "the archive is at {}; keep the former one until `haul archive verify` has succeeded\n",
            get_location(status)));
      });
}

std::uint64_t sum_members(const Json& status, const char* field_name) {
  std::uint64_t sum = 0;
  for (const Json& member : status.at("members")) sum += member.at(field_name).get<std::uint64_t>();
  return sum;
}

Expected<> check_members(const Json& status) {
  for (const Json& member : status.at("members")) {
    if (member.at("failure").is_null()) continue;
    return make_error(ErrorCause::kUnavailable, "server {}: {}",
                      member.at("name").get<std::string>(),
                      escape_unprintable(member.at("failure").get<std::string>()));
  }
  return {};
}

// Returns the response that has the result of the latest round.
Expected<std::string> wait_for_round(Client& client, bool accepts_loss) {
  Clock::time_point success_time = Clock::now();
  Clock::time_point progress_time = success_time + kProgressInterval;
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    Expected<std::string> response = client.send_request("GET", admin::kArchivePath, {});
    bool has_ended = false;
    const Expected<> result = Client::read_json(response, [&](const Json& status) {
      has_ended = status.at("state") != "running";
      if (!has_ended && Clock::now() >= progress_time) {
        progress_time = Clock::now() + kProgressInterval;
        fmt::print(stderr, "checked {} of {} records of exported uploads\n",
                   sum_members(status, "checked_upload_count"),
                   sum_members(status, "exported_upload_count"));
      }
      return check_members(status);
    });
    if (result && has_ended) return response;
    if (result) {
      success_time = Clock::now();
    } else if (!result.error().is_temporary() || Clock::now() - success_time >= kFailureTimeout) {
      return make_error(result.error().cause, "{}; `haul archive verify --resume{}` waits again",
                        result.error().message, accepts_loss ? " --accept-loss" : "");
    }
    std::this_thread::sleep_for(interval);
  }
}

Expected<> report_round(const Json& status, const ArchiveArguments& arguments) {
  if (status.at("generation") == 0 && status.at("round") == 0) {
    return make_error(ErrorCause::kInvalidArgument, "--resume: no verification has been started");
  }
  const bool has_passed = status.at("state") == "passed";
  const bool is_accepted = arguments.accepts_loss && status.at("confirmed").get<bool>();
  std::string text;
  for (const Json& defect : status.at("defects")) {
    const Json& key = defect.at("key");
    text += escape_unprintable((key.is_null() ? "" : key.get<std::string>() + ": ") +
                               defect.at("cause").get<std::string>()) +
            "\n";
  }
  for (const Json& member : status.at("members")) {
    const auto defect_count = member.at("defect_count").get<std::uint64_t>();
    if (defect_count <= catalog::kMaxListedDefectCount) continue;
    text +=
        fmt::format("the log of server {} names {} more\n", member.at("name").get<std::string>(),
                    defect_count - catalog::kMaxListedDefectCount);
  }
  if (has_passed) {
    text += fmt::format("every exported object is in the archive and intact, at {}\n",
                        get_location(status));
  }
  if (!has_passed && is_accepted) text += "the loss of these objects is accepted\n";
  HAUL_TRY(write_output(arguments.is_json ? status.dump() + "\n" : text));
  if (has_passed || is_accepted) return {};
  return make_error(ErrorCause::kDamaged,
                    "the archive is incomplete; copy the named objects there and repeat the "
                    "command, or add --accept-loss");
}

Expected<> run_verify(Client& client, const ArchiveArguments& arguments) {
  if (!arguments.resumes) {
    HAUL_TRY(send_change(client, admin::kArchiveVerificationPath,
                         {{"accept_loss", arguments.accepts_loss ? "true" : "false"}}));
  }
  return Client::read_json(wait_for_round(client, arguments.accepts_loss),
                           [&](const Json& status) { return report_round(status, arguments); });
}

void add_archive_commands(Command& root) {
  const std::string options = "--admin 10.0.0.1:7401 --credentials operator";
  Command archive = root.add_subcommand("archive", "Move or verify the archive of exported uploads",
                                        "haul archive verify " + options);
  Command move = archive.add_subcommand(
      "move", "Make the export target that all servers now have the cluster's archive",
      "haul archive move " + options);
  set_admin_action(move, run_move);

  const auto arguments = std::make_shared<ArchiveArguments>();
  Command verify = archive.add_subcommand(
      "verify", "Check every exported object; exits with 0 only if all are there and intact",
      "haul archive verify " + options);
  verify.add_option("--accept-loss", &arguments->accepts_loss,
                    "Record the missing objects as lost, and succeed");
  verify.add_option("--resume", &arguments->resumes,
                    "Wait for the latest verification instead of starting one");
  verify.add_option("--json", &arguments->is_json, "Print the result as one JSON object");
  set_admin_action(verify, [arguments](Client& client) { return run_verify(client, *arguments); });
}

const CommandRegistration kArchiveRegistration(add_archive_commands);

}  // namespace
}  // namespace haul::cli
