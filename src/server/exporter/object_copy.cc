#include "server/exporter/object_copy.h"

namespace haul::exporter {
namespace {

constexpr std::uint64_t kMaxPartCount = 10'000;  // The limit of S3.

// Used by one job at a time.
struct Transfer {
  std::shared_ptr<Target> target;
  storage::ExportRecord destination;
  Sha256Digest expected_sha256{};
  std::unique_ptr<ObjectWriter> writer;
  Buffer part;

  Expected<> write_part(const std::vector<SharedBytes>& chunks, bool is_last) {
    if (!writer) {
      auto started = target->start_object(destination.key, destination.size);
      HAUL_TRY(started);
      writer = std::move(*started);
    }
    part.clear();
    for (const SharedBytes& chunk : chunks) Encoder(part).write_raw(chunk.view);
    HAUL_TRY(writer->write_part(part));
    if (!is_last) return {};
    HAUL_TRY(writer->finish());
    writer.reset();
    return verify_object();
  }

  [[nodiscard]] Expected<> verify_object() const {
    return target->verify_object(destination.key, destination.size, expected_sha256);
  }
};

class ObjectCopy : public std::enable_shared_from_this<ObjectCopy> {
 public:
  ObjectCopy(Context& context, storage::UploadRecord record,
             const storage::ExportRecord& destination, const Sha256Digest& sha256,
             CopyCallback callback)
      : context_(context),
        record_(std::move(record)),
        size_(destination.size),
        part_size_(std::max(context.config.part_bytes, size_ / kMaxPartCount + 1)),
        transfer_(
            std::make_shared<Transfer>(Transfer{context.destinations.target, destination, sha256})),
        callback_(std::move(callback)) {
    // On this thread, since the malloc arena of every worker would keep a part.
    transfer_->part.reserve(std::min(size_, part_size_));
  }

  // An interrupted export or another replica may have written the object. Writing it again would
  // add a version to a versioned bucket, and repeat the bucket's notification.
  void start() {
    if (!transfer_->target->is_durable_when_visible()) return read_part();
    context_.jobs.submit([transfer = transfer_] { return transfer->verify_object(); },
                         [this, self = shared_from_this()](const Expected<>& result) {
                           if (result) return callback_({});
                           read_part();
                         });
  }

 private:
  void read_part() {
    if (read_offset_ >= std::min(size_, written_size_ + part_size_)) return write_part();
    context_.store.read_record_data(
        record_.identity, record_.state.generation, read_offset_,
        [this, self = shared_from_this()](const Expected<SharedBytes>& bytes) {
          if (!bytes) return fail({bytes.error(), true});
          chunks_.push_back(*bytes);
          read_offset_ += bytes->size();
          read_part();
        });
  }

  void write_part() {
    const std::uint64_t part_end = std::min(size_, written_size_ + part_size_);
    std::vector<SharedBytes> chunks = std::exchange(chunks_, {});
    if (read_offset_ > part_end) {
      const std::size_t used_size = chunks.back().size() - (read_offset_ - part_end);
      chunks_.push_back(chunks.back().slice(used_size));
      chunks.back() = chunks.back().slice(0, used_size);
    }
    context_.jobs.submit(
        [transfer = transfer_, chunks = std::move(chunks), is_last = part_end == size_] {
          return transfer->write_part(chunks, is_last);
        },
        [this, self = shared_from_this(), part_end](const Expected<>& result) {
          if (!result) return fail({result.error()});
          written_size_ = part_end;
          if (written_size_ < size_) return read_part();
          callback_({});
        });
  }

  void fail(const CopyFailure& failure) {
    context_.jobs.submit(
        [transfer = transfer_, failure] {
          if (transfer->writer) transfer->writer->abort();
          return Expected<void, CopyFailure>(make_unexpected(failure));
        },
        callback_);
  }

  Context& context_;
  storage::UploadRecord record_;
  std::uint64_t size_;
  std::uint64_t part_size_;
  std::shared_ptr<Transfer> transfer_;
  CopyCallback callback_;
  std::vector<SharedBytes> chunks_;  // From written_size_ to read_offset_.
  std::uint64_t written_size_ = 0;
  std::uint64_t read_offset_ = 0;
};

}  // namespace

void copy_to_target(Context& context, const storage::UploadRecord& record,
                    const storage::ExportRecord& destination, const Sha256Digest& sha256,
                    CopyCallback callback) {
  std::make_shared<ObjectCopy>(context, record, destination, sha256, std::move(callback))->start();
}

}  // namespace haul::exporter
