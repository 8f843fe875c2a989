// Uploads one file to `haul serve --network udp`, and prints each committed offset.
#include <haul/upload_client.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::cerr << "usage: upload_example ADDRESS:PORT CREDENTIALS_DIR FILE\n";
    return 2;
  }
  try {
    haul::UploadClient client(
        {.servers = {arguments[1]}, .credentials_directory = arguments[2], .network = "udp"});
    const haul::UploadStatus result =
        client.upload_file({arguments[3]}, [](std::size_t, const haul::UploadStatus& status) {
          std::cout << "committed " << status.committed_offset << " of " << status.size << '\n';
        });
    std::cout << "saved " << result.name << " with SHA-256 " << result.sha256 << '\n';
    return 0;
  } catch (const haul::Exception& exception) {
    std::cerr << exception.what() << '\n';
    return static_cast<int>(exception.get_kind());
  }
}
