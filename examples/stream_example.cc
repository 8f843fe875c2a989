// Sends a line of text over a multipath stream to `haul pipe --listen ADDRESS:PORT --network udp`.
#include <haul/stream.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::cerr << "usage: stream_example ADDRESS:PORT CREDENTIALS_DIR TEXT\n";
    return 2;
  }
  try {
    auto stream = haul::Stream::connect(arguments[1],
                                        {.credentials_directory = arguments[2], .network = "udp"});
    const std::string line = std::string(arguments[3]) + '\n';
    stream.write(std::as_bytes(std::span(line)));
    stream.close();
    return 0;
  } catch (const haul::Exception& exception) {
    std::cerr << exception.what() << '\n';
    return static_cast<int>(exception.get_kind());
  }
}
