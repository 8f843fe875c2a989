add_layer(DEPENDS haul_base)
