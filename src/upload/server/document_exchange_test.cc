#include "upload/server/document_exchange.h"

#include <gmock/gmock.h>

namespace haul::upload {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DocumentExchangeTest : public testing::Test {
 protected:
  std::vector<TruckDocument> receive_documents() {
    Buffer output;
    exchange_.mark_changed();
    exchange_.send_documents(output);
    std::vector<TruckDocument> documents;
    DocumentAssembler assembler;
    for (Bytes input = output; !input.empty();) {
      const ServerMessage message =
          FrameReader<ServerMessage>().read_message(input).value().value();
      if (auto document = assembler.add_part(std::get<DocumentPart>(message)).value())
        documents.push_back(*document);
    }
    return documents;
  }

  // Returns whether it was acknowledged.
  bool send_listing(std::size_t max_buffered_bytes) {
    Buffer output;
    for (const DocumentPart& part : split_document(listing_))
      EXPECT_TRUE(exchange_.handle_part(part, max_buffered_bytes, output));
    return !output.empty();
  }

  TruckDocument configuration_{{DocumentKind::kFleetConfiguration, 5}, Buffer(10'000, 1)};
  TruckDocument requests_{{DocumentKind::kRequests, 9}, {1}};
  TruckDocument listing_{{DocumentKind::kSpoolListing, 1}, Buffer(20'000, 2)};
  std::vector<TruckDocument> accepted_documents_;
  ServerHooks hooks_{.list_documents = [this](auto&&...) -> std::vector<TruckDocumentPtr> {
                       return {std::make_shared<TruckDocument>(configuration_),
                               std::make_shared<TruckDocument>(requests_)};
                     },
                     .accept_document =
                         [this](const std::string&, TruckDocument document) {
                           accepted_documents_.push_back(std::move(document));
                           return true;
                         }};
  std::size_t buffered_bytes_ = 0;
  DocumentExchange exchange_{hooks_, "truck", buffered_bytes_};
};

TEST_F(DocumentExchangeTest, SendsOnlyWhatSupersedesTheHeldVersions) {
  exchange_.handle_subscription({{requests_.id}});
  EXPECT_THAT(receive_documents(), ElementsAre(configuration_));
  EXPECT_THAT(receive_documents(), IsEmpty());
  configuration_.id.version = 4;
  requests_ = {{DocumentKind::kRequests}};
  EXPECT_THAT(receive_documents(), ElementsAre(requests_));
}

TEST_F(DocumentExchangeTest, ReplacesAHigherConfigurationOnlyIfItsVersionIsImplausible) {
  hooks_.is_plausible_version = [](std::uint64_t version) { return version < 100; };
  exchange_.handle_subscription({{requests_.id, {configuration_.id.kind, 99}}, true});
  EXPECT_THAT(receive_documents(), IsEmpty());
  exchange_.handle_subscription({{requests_.id, {configuration_.id.kind, UINT64_MAX}}, true});
  EXPECT_THAT(receive_documents(), ElementsAre(configuration_));
  EXPECT_THAT(receive_documents(), IsEmpty());
}

TEST_F(DocumentExchangeTest, ReplacesAHigherCertificate) {
  configuration_.id.kind = DocumentKind::kCertificate;
  exchange_.handle_subscription({{requests_.id, {DocumentKind::kCertificate, 6}}, true});
  EXPECT_THAT(receive_documents(), ElementsAre(configuration_));
}

TEST_F(DocumentExchangeTest, DiscardsADocumentAboveTheMemoryLimitAndAcceptsItsRepetition) {
  EXPECT_FALSE(send_listing(10'000));
  EXPECT_EQ(buffered_bytes_, 0U);
  EXPECT_TRUE(send_listing(kMebibyte));
  EXPECT_THAT(accepted_documents_, ElementsAre(listing_));
  EXPECT_EQ(buffered_bytes_, 0U);
}

TEST_F(DocumentExchangeTest, RefusesAGapAndAnExcessiveSize) {
  Buffer output;
  EXPECT_FALSE(exchange_.handle_part(split_document(listing_).at(1), kMebibyte, output));
  EXPECT_FALSE(exchange_.handle_part({listing_.id, kMaxTruckDocumentSize + 1}, kMebibyte, output));
  EXPECT_FALSE(exchange_.handle_part({listing_.id, 1, 0, {1, 2}}, kMebibyte, output));
}

TEST(ReportStampExchangeTest, OnlyATruckThatAsksIsToldOfAHigherStampAndALowerOrder) {
  const auto order =
      std::make_shared<TruckDocument>(TruckDocument{{DocumentKind::kListingOrder, 5}});
  const ServerHooks hooks{
      .list_documents = [&](auto&&...) { return std::vector<TruckDocumentPtr>{order}; },
      .find_highest_stamp =
          [](const std::string&) {
            return ReportStamp{7, 100};
          }};
  for (const bool accepts_stamps : {false, true}) {
    std::size_t buffered_bytes = 0;
    DocumentExchange exchange(hooks, "truck", buffered_bytes);
    exchange.handle_subscription({{{DocumentKind::kListingOrder, 9}}, accepts_stamps});
    Buffer output;
    Buffer expected;
    for (int index = 0; index < 2; ++index) {
      exchange.compare_stamp(ReportStamp{7, index}, output);
      exchange.mark_changed();
      exchange.send_documents(output);
    }
    if (accepts_stamps) {
      append_frame(expected, ServerMessage(HighestStamp{{7, 100}}));
      append_frame(expected, ServerMessage(split_document(*order).at(0)));
    }
    EXPECT_EQ(output, expected);
  }
}

}  // namespace
}  // namespace haul::upload
