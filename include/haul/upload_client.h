// Uploads files to haul servers, and returns when they are durably saved.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "haul/exception.h"

namespace haul {

struct UploadOptions {
  std::vector<std::string> servers;   // Each is "HOST:PORT".
  std::string credentials_directory;  // From `haul credentials issue --role truck`.
  // "packet" needs CAP_NET_RAW; "udp" needs no privilege. The server must use the same.
  std::string network = "packet";
  // Empty selects every interface that has a route to a server.
  std::vector<std::string> interfaces;
};

// As the keys of a [[rule]] of the agent.
struct UploadPolicy {
  enum class Links {
    kAny,
    kPreferUnmetered,  // Metered links carry data only while no other link works.
    kUnmeteredOnly,
  };

  int priority = 0;  // From 0 to 9. A busy server admits a truck's highest first.
  Links links = Links::kAny;
  std::vector<std::string> metered_interfaces;  // Besides modems and tunnels.
};

struct UploadFile {
  std::filesystem::path path;
  std::string name;  // On the server. Empty selects the base name of `path`.
};

struct UploadStatus {
  std::string name;
  std::uint64_t size = 0;
  std::uint64_t committed_offset = 0;  // The bytes before it are durably saved.
  std::string sha256;                  // Hexadecimal; empty if the file could not be read.
  bool is_complete = false;            // Only now may the local file be deleted.
  std::optional<Exception> error;      // Uploading the file again resumes it.
};

// The protocol runs on the calling thread, during upload_file() and upload_files().
class UploadClient {
 public:
  // Called on every change of a file's status. It must return quickly, and may call only cancel().
  // If it throws, the uploads are cancelled and the exception is passed on.
  using ProgressHandler = std::function<void(std::size_t file_index, const UploadStatus& status)>;

  // Throws Exception for invalid options or credentials. Does not connect yet.
  explicit UploadClient(const UploadOptions& options);
  ~UploadClient();

  // Applies to later uploads. Throws Exception for a value out of range.
  void set_policy(const UploadPolicy& policy);

  // Returns once each file is complete or has an error, with the statuses in the order of `files`.
  // Reconnects and resumes by itself, and gives up after 61 s without a commit.
  std::vector<UploadStatus> upload_files(const std::vector<UploadFile>& files,
                                         const ProgressHandler& handler = {});
  // The same for one file, but throws its error.
  UploadStatus upload_file(const UploadFile& file, const ProgressHandler& handler = {});

  // Makes the running upload call return, with a temporary error for each unfinished file. If no
  // file is unfinished, it does that to the next call. Thread-safe.
  void cancel();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace haul
