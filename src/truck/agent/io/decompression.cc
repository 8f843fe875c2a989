#include "truck/agent/io/decompression.h"

#include <bzlib.h>
#include <fcntl.h>
#include <lzma.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <functional>
#include <memory>

#include "base/bytes.h"
#include "truck/agent/core/capture_file_system.h"
#include "truck/agent/io/descriptor_path.h"

namespace haul::agent {
namespace {

constexpr std::size_t kBufferSize = 256 * kKibibyte;
// `xz -9` needs 65 MiB, and this is the default limit of zstd.
constexpr std::uint64_t kMaxXzMemory = 128 * kMebibyte;

// Returns false to abort.
using OutputWriter = std::function<bool(Bytes bytes)>;

bool decode_gzip(int input, const OutputWriter& write_output) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> stream(
      ::gzopen(get_descriptor_path(input).c_str(), "rbe"), ::gzclose);
  for (Buffer bytes(kBufferSize); stream;) {
    const int count = ::gzread(stream.get(), bytes.data(), bytes.size());
    if (count <= 0 || !write_output(Bytes(bytes).first(count))) return count == 0;
  }
  return false;
}

// Parallel compressors write several streams.
bool decode_bzip2(int input, const OutputWriter& write_output) {
  bz_stream stream{};
  const std::unique_ptr<bz_stream, int (*)(bz_stream*)> owner(&stream, ::BZ2_bzDecompressEnd);
  std::string input_bytes(kBufferSize, '\0');
  std::string bytes(kBufferSize, '\0');
  for (int result = BZ_STREAM_END; result == BZ_OK || result == BZ_STREAM_END;) {
    const bool may_have_output = result == BZ_OK && stream.avail_out == 0;
    if (stream.avail_in == 0 && !may_have_output) {
      const ssize_t count = ::read(input, input_bytes.data(), input_bytes.size());
      if (count <= 0) return count == 0 && result == BZ_STREAM_END;
      stream.next_in = input_bytes.data();
      stream.avail_in = count;
    }
    if (result == BZ_STREAM_END) {
      ::BZ2_bzDecompressEnd(&stream);
      if (::BZ2_bzDecompressInit(&stream, /*verbosity=*/0, /*small=*/0) != BZ_OK) return false;
    }
    stream.next_out = bytes.data();
    stream.avail_out = bytes.size();
    result = ::BZ2_bzDecompress(&stream);
    if (!write_output(to_bytes(bytes).first(bytes.size() - stream.avail_out))) return false;
  }
  return false;
}

bool decode_xz(int input, const OutputWriter& write_output) {
  lzma_stream stream{};
  const std::unique_ptr<lzma_stream, void (*)(lzma_stream*)> owner(&stream, ::lzma_end);
  lzma_ret result = ::lzma_stream_decoder(&stream, kMaxXzMemory, LZMA_CONCATENATED);
  Buffer input_bytes(kBufferSize);
  for (Buffer bytes(kBufferSize); result == LZMA_OK;) {
    if (stream.avail_in == 0) {
      const ssize_t count = ::read(input, input_bytes.data(), input_bytes.size());
      if (count < 0) return false;
      stream.next_in = input_bytes.data();
      stream.avail_in = count;
    }
    stream.next_out = bytes.data();
    stream.avail_out = bytes.size();
    result = ::lzma_code(&stream, stream.avail_in == 0 ? LZMA_FINISH : LZMA_RUN);
    if (!write_output(Bytes(bytes).first(bytes.size() - stream.avail_out))) return false;
  }
  return result == LZMA_STREAM_END;
}

bool decode_zstd(int input, const OutputWriter& write_output) {
  const std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> stream(::ZSTD_createDCtx(),
                                                                       ::ZSTD_freeDCtx);
  Buffer input_bytes(kBufferSize);
  Buffer bytes(kBufferSize);
  // zstd consumes the last byte of a frame only after it has returned all of its output.
  for (std::size_t result = 0; stream;) {
    const ssize_t count = ::read(input, input_bytes.data(), input_bytes.size());
    if (count <= 0) return count == 0 && result == 0;
    for (ZSTD_inBuffer source{input_bytes.data(), static_cast<std::size_t>(count), 0};
         source.pos < source.size;) {
      ZSTD_outBuffer target{bytes.data(), bytes.size(), 0};
      result = ::ZSTD_decompressStream(stream.get(), &target, &source);
      if (::ZSTD_isError(result) != 0 || !write_output(Bytes(bytes).first(target.pos)))
        return false;
    }
  }
  return false;
}

auto find_decoder(const std::filesystem::path& path) {
  const std::filesystem::path extension = path.extension();
  return extension == ".gz"    ? &decode_gzip
         : extension == ".bz2" ? &decode_bzip2
         : extension == ".xz"  ? &decode_xz
         : extension == ".zst" ? &decode_zstd
                               : nullptr;
}

// FAT has no O_TMPFILE, so the file briefly has a name there, which no scan sees.
FileDescriptor create_unnamed_file(const std::filesystem::path& spool_directory) {
  FileDescriptor file(::open(spool_directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (file.is_valid()) return file;
  std::error_code error;  // mkostemp() reports it.
  std::filesystem::create_directory(spool_directory / kCaptureDirectory, error);
  std::string path = spool_directory / kCaptureDirectory / "copy-XXXXXX";
  file = FileDescriptor(::mkostemp(path.data(), O_CLOEXEC));
  if (file.is_valid()) ::unlink(path.c_str());
  return file;
}

}  // namespace

bool has_compressed_extension(const std::filesystem::path& path) {
  return find_decoder(path) != nullptr;
}

FileDescriptor decompress_file(const FileDescriptor& input, const std::filesystem::path& path,
                               const std::filesystem::path& directory, std::uint64_t max_size) {
  const FileDescriptor output = create_unnamed_file(directory);
  std::uint64_t size = 0;
  const auto write_output = [&](Bytes bytes) {
    size += bytes.size();
    return size <= max_size &&
           ::write(output.get(), bytes.data(), bytes.size()) == std::ssize(bytes);
  };
  const auto decoder = find_decoder(path);
  if (decoder == nullptr || !output.is_valid() || !decoder(input.get(), write_output)) return {};
  // Only a descriptor without write access lets the file count as closed.
  return FileDescriptor(::open(get_descriptor_path(output.get()).c_str(), O_RDONLY | O_CLOEXEC));
}

}  // namespace haul::agent
