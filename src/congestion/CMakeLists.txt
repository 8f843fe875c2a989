add_layer(congestion DEPENDS haul_base)
