// Uploads the lines of standard input to `haul serve --network udp` as they are read.
#include <haul/upload_writer.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::cerr << "usage: writer_example ADDRESS:PORT CREDENTIALS_DIR NAME\n";
    return 2;
  }
  try {
    haul::UploadWriter writer(
        {.servers = {arguments[1]}, .credentials_directory = arguments[2], .network = "udp"},
        arguments[3]);
    for (std::string line; std::getline(std::cin, line);) {
      line += '\n';
      writer.write(std::as_bytes(std::span(line)));
      std::cout << "committed " << writer.get_committed_offset() << std::endl;
    }
    const haul::UploadStatus result = writer.finish();
    std::cout << "saved " << result.size << " bytes with SHA-256 " << result.sha256 << '\n';
    return 0;
  } catch (const haul::Exception& exception) {
    std::cerr << exception.what() << '\n';
    return static_cast<int>(exception.get_kind());
  }
}
