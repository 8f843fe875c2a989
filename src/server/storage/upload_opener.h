// Opens writers: selects the generation, admits the upload, and repeats a completion.
#pragma once

#include "server/storage/batch_committer.h"

namespace haul::storage {

class UploadOpener {
 public:
  UploadOpener(const StoreParts& parts, UploadTable& uploads, CopyReader& reader,
               BatchCommitter& committer)
      : parts_(parts), uploads_(uploads), reader_(reader), committer_(committer) {}

  void open_writer(const std::shared_ptr<Writer>& writer, const OpenRequest& request);

 private:
  // An operation in progress. The steps below run in order, and a step that changes the record
  // starts again at select_generation().
  struct Opening {
    std::shared_ptr<Writer> writer;
    ActiveUpload* upload = nullptr;
    std::uint64_t known_generation = 0;
    std::uint64_t known_committed_offset = 0;
  };

  void select_generation(const Opening& opening);
  void repeat_completion(const Opening& opening);
  void admit_writer(const Opening& opening, std::uint64_t generation);
  void start_writer(const Opening& opening, std::uint64_t generation);
  void refuse_writer(const Opening& opening, FailedReply reply);
  void reject_damaged_copy(const Opening& opening);

  StoreParts parts_;
  UploadTable& uploads_;
  CopyReader& reader_;
  BatchCommitter& committer_;
};

}  // namespace haul::storage
