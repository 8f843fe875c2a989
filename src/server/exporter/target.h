// Where exported objects go.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/error.h"
#include "base/sha256.h"
#include "server/exporter/config.h"

namespace haul::exporter {

// Set to make the requests in progress fail soon.
using CancelFlag = std::shared_ptr<std::atomic<bool>>;

// Blocking, and used by one thread at a time. The object appears, whole and durable, in finish().
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;
  // Every part but the last has the same size.
  virtual Expected<> write_part(Bytes data) = 0;
  virtual Expected<> finish() = 0;
  // Best effort: discards the parts.
  virtual void abort() = 0;
};

struct KeyPage {
  std::vector<std::string> keys;
  std::string continuation;  // Empty on the last page.
};

// Blocking and thread-safe. A missing object is ErrorCause::kNotFound.
class Target {
 public:
  virtual ~Target() = default;
  // The target must outlive the writer.
  virtual Expected<std::unique_ptr<ObjectWriter>> start_object(const std::string& key,
                                                               std::uint64_t size) = 0;
  // Passes `consumer` the bytes from `offset`: `length` of them, or fewer if the object ends.
  virtual Expected<> read_object(const std::string& key, std::uint64_t offset, std::uint64_t length,
                                 const std::function<void(Bytes)>& consumer) = 0;
  // The objects below `directory_key`, in its subdirectories too.
  virtual Expected<KeyPage> list_keys(const std::string& directory_key,
                                      const std::string& continuation) = 0;
  // True if an object that can be read is durable, even if its writer was interrupted.
  [[nodiscard]] virtual bool is_durable_when_visible() const = 0;
  // Succeeds if the objects survive a restart of this machine and the loss of its data disk. After
  // one success, every other call fails with ErrorCause::kUnavailable while this one would.
  virtual Expected<> check_external() = 0;

  Expected<> write_object(const std::string& key, Bytes content);
  Expected<Buffer> read_range(const std::string& key, std::uint64_t offset, std::uint64_t length);
  // Reads the whole object back.
  Expected<> verify_object(const std::string& key, std::uint64_t size, const Sha256Digest& sha256);
};

inline constexpr std::uint64_t kWholeObject = UINT64_MAX;

Expected<std::shared_ptr<Target>> open_directory_target(const std::filesystem::path& directory,
                                                        const std::filesystem::path& data_directory,
                                                        bool is_trusted);
std::shared_ptr<Target> make_s3_target(const S3Config& config, CancelFlag cancel_flag);

}  // namespace haul::exporter
